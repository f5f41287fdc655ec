# A look at a running attempt restarts its run

**How it showed.** After `ls -l`, `du`, `find` or `tar` in a work directory, the run began again, and a continued run lost its saves.

**Cause.** These move the same times of access as a run's use of an unlisted input.

**Mend.** Such a use is discounted if it came after the user's visit, and nothing shows that it was the run's. See [the design, and what is left](../looks.md).

**Test.** `tests/system/test_looks.py`.
