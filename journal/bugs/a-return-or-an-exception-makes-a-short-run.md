# A `return` or an exception makes a short run

**How it showed.** With `after_end`, a Python solver returned out of its `with` block after one step, or raised and finished in `finally`. It exited with 1, and counted with zeros in its later steps.

**Found by.** Model-run tests of the launcher and of the documented limits.

**Cause.** `finish` meant both that the storm was over and that the loop had been left.

**Mend.** A short run counts only if it stops [where it had said it would](../runs-of-any-length.md#the-run-must-say-where-it-ends).

**Test.** `tests/system/test_cut_runs.py`.
