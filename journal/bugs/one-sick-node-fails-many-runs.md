# One sick node failed half of a study

**How it showed.** A node could start programs, but every solver died there at once. Its cores were always the free
ones, and 22 of 40 runs failed for good.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** A retry went to the node where the run had just failed, and the check of a node only ran `cat`.

**Fix.** A run is tried again elsewhere. A node on which three runs in a row have failed, and nowhere else, rests for 20
s, and twice as long each time. Those attempts are excused. Slurm jobs get the same through `--exclude`, which is
dropped if it leaves no node.

**Cost.** A retry may wait for cores elsewhere while its old node has some free. The record is lost if the launcher
restarts.

**Test.** `test_one_sick_node_fails_no_run`, in `tests/system/test_blame.py`, and the unit tests `NodeRecord.*`.
