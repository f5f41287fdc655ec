# A look at a running attempt stops the study

**How it showed.** After `ls -l runs/0/1/`, the study stopped, and said that a run had used `notes.txt`.

**Found by.** A model-run test of ordinary projects, after each attempt was given one tree.

**Cause.** A dead end shows that it was tried, but not by whom.

**Mend.** The study stops only once two attempts of one run have tried the same place. So a true refusal comes one uncharged attempt later. The attempt that was looked at is still repeated, since it may have missed an input too.

**Test.** `test_a_look_at_a_running_attempt_does_not_stop_the_study` and `test_an_unnamed_input_stops_a_large_study_soon`, in `tests/system/test_ordinary_projects.py`.
