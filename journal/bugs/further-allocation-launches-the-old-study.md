# An allocation that outlived a killed `quorra run` launched the old study

**How it showed.** `quorra run` was killed, spare rows were edited, and it was given again. A `quorra launch` that had gone on
gave its solvers 3 to 8, while `maps.nc` listed 30 to 80. If rows had been appended, it ended with an error.

**Found by.** A tester of the operator's tools.

**Cause.** It read the study again only if the first launcher said that it had left. A killed one says nothing.

**Fix.** `/v1/study` has a digest of the definition. A further launcher compares it with its own after each claim, after each call that
failed, and when the count changes. If they differ it reads the study again, and adopts its jobs as after a crash. A digest in the
first launcher's post would come too late, since the servers grant claims before that launcher starts.

**Cost.** One more request for each batch of claims of a further launcher.

**Test.** `test_an_allocation_that_outlives_a_killed_run_launches_the_edited_study`, in `tests/system/test_recorded_parameters.py`.
