# A pause counts if the solver names its own folder

**How it showed.** A solver saved in `{restart_dir}/quorra`, sent one more step, and left its `with` block. Its first part counted as a short run.

**Found by.** A model-run test of the solver's library.

**Cause.** One send after a save was taken for a pause only if the folder was the very text of `QUORRA_RESTART_DIR`.

**Mend.** A short run counts only if it stops [where it had said it would](../runs-of-any-length.md#the-run-must-say-where-it-ends). Any other finish after a save asks the launcher for a continuation, wherever the save lies.

**Test.** `test_a_pause_that_ends_in_finish_is_a_continuation`, in `tests/system/test_partial_runs.py`.
