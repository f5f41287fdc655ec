# A coarse field that is sent by time vouches for a cut run

**How it showed.** A bed was sent every 600 s, and a depth every 50 s until 1,100 s. The solver truly gave 600 s as the bed's end. Cut at 800 s, it counted, and was dry from then on.

**Found by.** A model-run test of the connectors.

**Cause.** That no field goes beyond the named one was checked only if that was sent by step.

**Fix.** It is checked for times too, with the usual round-off.

**Cost.** A solver whose fields end at different times must name the last, or each. The refusal says so.

**Test.** `test_a_run_that_is_cut_beyond_the_end_that_it_gave_never_counts`, in `tests/system/test_any_length.py`.
