# A run's results are deleted or replaced

**How it showed.** `remove_work_dirs` deleted a changed file, results named after a parameter, all results under `links = ["."]`, and the directory of a Slurm job that still ran. A second study, or the same one after a restore, replaced earlier results. A user's link was taken for a result.

**Found by.** Model-run tests of the launcher and of restoring.

**Cause.** The collector deleted whatever it had no reason to keep, and knew a study by a secret that a restore changes.

**Mend.** Every changed file stays. Any folder of the tree has its results collected. Replaced results are set aside. A study keeps its earlier marks, a link is known by its target, and a cancelled batch job is left to the next launcher.

**Test.** `WhatARunMayHaveWrittenBesideItsScriptIsNeverDeleted`, and each report's own in `tests/reported/test_launcher.py`, `test_known.py` and `test_restore.py`.
