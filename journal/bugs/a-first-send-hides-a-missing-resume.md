# A first send hides a missing `resume`

**How it showed.** A solver went on from a checkpoint outside its restart folder, and never resumed. If it first sent a bed, or its initial state, the run counted with a peak of 1 in place of 9.

**Found by.** A model-run test of the solver's library.

**Cause.** Only an attempt's very first send was compared with an earlier attempt's first time.

**Mend.** The first four times of each field are noted. An attempt that has not resumed may neither begin later, nor jump over them all with its second. Holding it to the earlier values instead would refuse for ever a solver that does not repeat to the bit.

**Test.** `test_what_is_sent_first_does_not_hide_a_checkpoint_that_is_elsewhere`, in `tests/system/test_partial_runs.py`.
