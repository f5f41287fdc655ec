# After a restore or a drain, an untouched file undid an edit

**How it showed.** One host withdrew a run and raised `replicas`. After a restore, or a drain of that host, another host's untouched file undid the edit, in silence. And after a restore, deleting `withdrawn` did nothing.

**Found by.** A model-run test of hosts with their own directories.

**Cause.** The records of [what was last given](../edits.md) were named after the timeline, so a restore forgot them. A restored directory's file might then replace any definition.
And a file without a record applied whole if the study had only one directory left.

**Fix.** The records outlast a restore, less those of revisions that it takes back. A restored directory's edit may replace an earlier revision than it has seen, but no later one.
A file applies whole only if the study has never had another directory.

**Cost.** After a restore, a file that is as it was last given is no edit, even if another file was given on that host later. A warning names the keys.

**Test.** The first three in `tests/reported/test_untouched_files.py`, and `Proposal.AfterARestoreReplacesAnEarlierRevisionButNoLaterOne`.
