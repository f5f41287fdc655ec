# Failed attempts fill the disk, and the launcher dies of it

**Found by.** A model-run test of faults under load, on small disks.

**How it showed.** The trees of failed attempts used up the disk of the study's directory. The launcher then died of "cannot write launcher/notice.txt", started again, and claimed further attempts.

**Cause.** That file only says why the launcher waits, but a failure to write it was fatal. And a failed attempt keeps its whole tree, with the folders that merely lie beside its script, even after its run has counted.

**Fix.** The launcher goes on without the file, and tries to write it at each step. Its log gives the reason, and the study goes on once there is room.

**Still open.** The trees stay, so the study waits until the user makes room. They cannot simply be deleted: they hold the failed attempts' logs and files, and a continued run takes files from the last one. Removing only their empty folders would leave the copies of unused files. Neither was tried.

**Test.** `tests/audit/test_failed_trees.py`, where the open part is an expected failure.
