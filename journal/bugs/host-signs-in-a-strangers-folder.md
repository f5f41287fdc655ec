# A host signed in a stranger's folder

**How it showed.** A study was resumed on other `--hosts`. A stranger exchanged its directory while ssh logged in, and any file of the
owner's that they had linked there was emptied.

**Found by.** A tester of the security.

**Cause.** To show what it sees, each host leaves a file in a new folder. Its shell did so by full names, with no check, and its command
line told the stranger those names.

**Fix.** The shell enters each folder, checks its owner, its mode and a mark, as a job does, and then writes by relative names. The
asking side holds the folders in a `--data-dir` while it uses them.

**Cost.** A host to which the folder shows another owner or mode is taken not to see it.

**Test.** `test_a_host_that_is_asked_what_it_sees_signs_in_no_other_folder`, in `tests/audit/test_exchanged_folders.py`.
