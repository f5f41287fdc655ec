# Results for the study's directory are deleted

**How it showed.** With `--dir results` and `remove_work_dirs`, all that the runs wrote in `results/` was deleted.

**Found by.** A model-run test of ordinary use.

**Cause.** The study's directory is left out of each tree, so a run's own `results` was a new folder at the top of its work directory.

**Mend.** That folder is collected into the study's directory. If a script spells its name, the tree has it from the start, empty.

**Test.** In `tests/system/test_private_copies.py`: `test_results_are_collected_into_the_studys_own_directory`.

**Cost and limits.** Inputs in the study's directory are still given only if the study file names them.
