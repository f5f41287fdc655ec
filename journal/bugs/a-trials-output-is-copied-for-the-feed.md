# A trial's output is copied into a folder that is fed

**How it showed.** With `quorra feed --field depth=out/d-*.h5 -- solver --outdir out`, a trial's files in `out` failed every run.

**Found by.** A model-run test of ordinary use.

**Cause.** Files that match a fed pattern were left out only of folders that nothing names, since a named one may be an archive.

**Mend.** A feed that starts the solver sends no archive, so they are then left out everywhere.

**Test.** `test_a_trials_output_is_left_out_of_a_folder_that_is_fed`.

**Cost.** None was seen.
