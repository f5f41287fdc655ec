# A time that OpenFOAM missed is filled in

**How it showed.** A step at 0.12 s lay between the last output time and an `endTime` of 0.14. With `after_end`, the run counted, and that map had no water.

**Found by.** A model-run test of the solver's library.

**Cause.** A missed time was noticed only at the next output time.

**Mend.** At its end, a run sends what is due, and is refused if any step up to its `endTime` is left.

**Test.** `test_a_time_before_the_end_that_was_missed_is_not_filled_in`, in `tests/system/test_openfoam.py`.
