# A study file on an old disk undid its own edit

**How it showed.** A host withdrew a run and raised `replicas`. It came back on a snapshot from before that, with its study file, and its usual `quorra up` undid both, in silence.

**Found by.** A model-run test of hosts with their own disks.

**Cause.** The other hosts told it what it had last given. Against that, the old text passed for an edit.

**Fix.** The record has the time at which the file or its tables last changed: `ctime`, which no copy or rename turns back. If the file is older than its record, each [value that the study has lost](a-copied-revision-undoes-a-later-edit.md) is a conflict.

**Cost.** A clock that is set back can cause one needless refusal. A file that is copied out of a backup still passes for an edit.

**Test.** `test_a_file_on_an_old_disk_is_no_edit`.
