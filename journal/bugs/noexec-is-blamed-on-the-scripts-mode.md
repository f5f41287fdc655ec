# A `noexec` mount is blamed on the script's mode

**How it showed.** With the study's directory on a file system that was mounted `noexec`, `./run.sh` could not be started, and the advice was `chmod +x`. A script that could not start a helper there went on without it.

**Cause.** Each attempt runs its own copy of the script, which lies in the study's directory.

**Mend.** The launcher asks how that directory is mounted. If the runs use a copy of an executable program or script, which the command does not hand to an interpreter, the study stops before any run starts, and names the mount.

**Test.** `test_a_program_that_a_noexec_directory_cannot_run_is_refused_for_that`, in `tests/system/test_ordinary_files.py`.
