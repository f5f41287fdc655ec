# The feed's own look at a folder passed for the solver's

**How it showed.** The example of the feed's guide counted no run: "a run used trial/plain.edp, which nothing names". Any unlisted file did that, with `--delete`, or with a pattern such as `*/flood-*.h5`.

**Found by.** A model-run test that followed the guide.

**Cause.** The feed lists the files that are there before the solver. That walk, and a wildcard among folders, followed each dead end and listed each watched folder.

**Fix.** Both now pass over those, in `feed/tree.py`. A watched folder that the run has written in is still listed, since it may hold output.

**Cost.** None.

**Test.** `tests/system/test_feed_dead_ends.py`.
