# A file that no run used stopped the study by vanishing

**Found by:** a model-run test of the launcher.

**How it showed.** A script that no run used was edited, and then removed while an attempt was being prepared. The study stopped with "cannot create …: No such file".

**Cause.** The launcher skipped that file's copy, and then tried to watch the copy for a use.

**Fix.** It watches only copies that it has made.

**Test:** `test_an_edited_file_that_no_run_uses_may_vanish`, in `tests/system/test_model_by_use.py`.
