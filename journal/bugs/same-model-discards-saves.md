# `--same-model` discards the saves, if no run has counted

**How it showed.** Long runs began again at step 0 after a change that the user had declared harmless.

**Found by.** A model-run test of the operator's tools.

**Cause.** The first recorded model names the restart folders, and the ledger forgot it whenever no run was counted or running.

**Mend.** It is forgotten only if the new one is not declared the same.

**Test.** The report's own, in `tests/reported/test_operations.py`.
