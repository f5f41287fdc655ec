# Failed attempts fill the disk, and the launcher dies of it

**Found by.** A model-run test of faults under load, on small disks.

**How it showed.** The trees of failed attempts used up the disk of the study's directory. The launcher then died of "cannot write launcher/notice.txt", started again, and claimed further attempts.

**Cause.** That file only says why the launcher waits, but a failure to write it was fatal. And a failed attempt keeps its whole tree, with the folders that merely lie beside its script, even after its run has counted.

**Fix.** The launcher goes on without the file, and tries to write it at each step. Its log gives the reason, and the study goes on once there is room.

When an attempt has failed, its unchanged copies and empty folders are deleted. Its log, its templates and whatever it wrote stay where they are, so a continued run finds them. What the study file names is replaced by a link to the original, as after a counted attempt.

**Attempts that never started.** A later audit filled a disk again, with 55 MB for each attempt that was put off because the user's files changed while they were being copied. Only an attempt with a job was ever released. So nothing removed the trees of any preparation that failed halfway, of those prepared beside it, and of jobs that the scheduler refused. The launcher now removes the first two kinds at once. It releases the third like a failed attempt, but only after the fence, since a batch system may run a job that it seemed to refuse.

The same audit read "cannot write …: Success". The first guess was a stream that had lost `errno`. The cause was a single `write`, which wrote a part and so set no error. Three places did that, and they now share `write_all`.

**Cost.** A failed attempt's directory no longer shows the version of an input that the user has edited since.

**Test.** `tests/audit/test_failed_trees.py`.
