# An attempt's copy has another shape than the user's folder

**How it showed.** Runs counted with a trial's value, or with none. A file written in the current folder was not the one beside the script. A script in a shell line had no neighbours, `find` missed a listed folder, a link between inputs became a stale copy, a linked folder of scripts had the wrong parent, and a table's value became a path.

**Found by.** A model-run test of the launcher.

**Cause.** The study file's folder became two, the work directory and the scripts' mirror, and links were followed as they were copied.

**Mend.** Each attempt has [one tree](../work-directories.md#one-tree), of the user's shape. A run that uses unnamed data in the study file's folder stops the study.

**Test.** `tests/system/test_as_by_hand.py`, and each report's own in `tests/reported/test_launcher.py`.
