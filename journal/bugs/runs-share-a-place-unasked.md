# Runs share a place that nobody asked to share

**How it showed.** All the runs counted with one run's parameter, and the original was overwritten. The place was `..`, a link to a folder above, a pasted absolute path, a named pipe, a case that had once held a study, or `$SLURM_SUBMIT_DIR`. A pipe in a template hung the launcher.

**Found by.** A model-run test of the launcher.

**Cause.** Whatever the launcher did not know how to copy, it linked to the original.

**Mend.** These are all in the attempt's tree, with new pipes, and the batch systems' variables name the work directory. A pasted path that is not copied is watched.

**Test.** `test_no_run_counts_with_anothers_input_through_an_absolute_path`, and each report's own in `tests/reported/test_launcher.py`.
