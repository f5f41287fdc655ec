# A run's results are deleted or replaced

**How it showed.** `remove_work_dirs` deleted a changed file, results named after a parameter, all results under `links = ["."]`, and the directory of a Slurm job that still ran. A second study, or the same one after a restore, replaced earlier results. A user's link was taken for a result.

**Found by.** Model-run tests of the launcher and of restoring.

**Cause.** The collector deleted whatever it had no reason to keep, and knew a study by a secret that a restore changes.

**Mend.** Every changed file stays. Any folder of the tree has its results collected. Replaced results are set aside. A study keeps its earlier marks, a link is known by its target, and a cancelled batch job is left to the next launcher.

**At the top of the work directory** no rule can tell a result from scratch, since `$PWD/x` and `$(dirname $0)/x` are the same call. To spare all would fill the disk of whoever asked for removal. So the guess now errs on the safe side: files are spared unless the code is a template, a compiled program, or shell or Python that was read whole and shows no sign of finding its folder.
Whatever the guess, up to 16 files of a run, and 1 MiB, move to `launcher/deleted/RUN`. That can cost 4 GB for 4,000 runs. A larger result of code that finds its folder in an unknown way is still deleted, and the log and the report say so.

**Test.** `NorIsAnyOtherFileOfARunsDeletedInSilence`, `WhatARunMayHaveWrittenBesideItsScriptIsNeverDeleted`, and each report's own in `tests/reported/test_launcher.py`, `test_run_endings.py` and `test_restore.py`.
