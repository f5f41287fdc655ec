# Failed attempts fill the disk, and the launcher dies of it

**Found by.** A model-run test of faults under load, on small disks.

**How it showed.** The trees of failed attempts used up the disk of the study's directory. The launcher then died of "cannot write launcher/notice.txt", started again, and claimed further attempts.

**Cause.** That file only says why the launcher waits, but a failure to write it was fatal. And a failed attempt keeps its whole tree, with the folders that merely lie beside its script, even after its run has counted.

**Fix.** The launcher goes on without the file, and tries to write it at each step. Its log gives the reason, and the study goes on once there is room.

When an attempt has failed, its unchanged copies and empty folders are deleted. Its log, its templates and whatever it wrote stay where they are, so a continued run finds them. What the study file names is replaced by a link to the original, as after a counted attempt.

**Cost.** A failed attempt's directory no longer shows the version of an input that the user has edited since.

**Test.** `tests/audit/test_failed_trees.py`.
