# The submit folder is taken for the study file's

**How it showed.** With `sbatch` given one folder above the study file, runs missed an optional `$SLURM_SUBMIT_DIR/in.txt`, and counted. And `remove_work_dirs` deleted results that were written to that folder, or to the one that `git rev-parse --show-toplevel` prints.

**Found by.** A model-run test of ordinary projects, after each attempt was given one tree.

**Cause.** The variable was always set to the work directory. Only a script that worked out its own folder had its files there spared.

**Mend.** The variable names the same folder in the attempt's tree, or stays as it is if the tree has no way there. A script that asks the batch system or git for the project has its files spared.

**Test.** `test_the_submit_folder_need_not_be_the_study_files` and `test_results_at_the_projects_top_are_not_deleted`, in `tests/system/test_ordinary_projects.py`.
