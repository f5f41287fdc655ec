# A template was copied into itself

**How it showed.** With `templates = ["."]`, the study's directory was copied into each work directory, and that copy
into itself, secret and all.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The copy descended into its own target.

**Fix.** It skips any study's directory, Quorra's own entries where the case's folder is that directory, and links that
lead back to a folder that is being read or written.

**Test.** `test_a_template_is_not_copied_into_itself`, in `tests/system/test_users_files.py`.
