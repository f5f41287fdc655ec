# A stranger's folder in a `--data-dir` was used

**How it showed.** With `--data-dir /tmp`, a folder that came and went passed the check. And `quorra.open` read a
stranger's pipe there.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** A path that vanished between two looks was trusted, the check's result was ignored, and the reader made no
check.

**Fix.** One look decides, and the folder is used only once it has been seen to be the user's. Nobody else can then take
its name. The reader checks too.

**Test.** `test_a_strangers_file_in_the_data_dir_is_not_read` and
`test_a_strangers_folder_that_comes_and_goes_is_not_used`, in `tests/audit/test_planted_files.py`.
