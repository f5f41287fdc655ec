# `quorra feed --delete` hid that another machine was still writing

**How it showed.** A solver on another node laid out three files, and filled them in later. Two counted as zeros.

**Found by.** A model-run test of the known issues.

**Cause.** Only this machine's writers can be seen. The last check, of each file's size and time, had nothing to look at once the file was deleted.

**Fix.** Until the run ends, a deleted file is [only emptied and renamed](../feed-deletion.md). A late write shows in it, and refuses the run.

**Test.** `test_a_writer_that_cannot_be_seen_refuses_the_run`, in `tests/system/test_feed_deletion.py`.
