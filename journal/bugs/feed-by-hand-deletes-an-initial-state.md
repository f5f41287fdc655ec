# `quorra feed --delete` removed an initial state

**How it showed.** A solver read `out-0.h5`, a year old, and wrote the later steps. Fed afterwards, all of `out-*.h5` were deleted.

**Found by.** A model-run test of [what may be deleted](../feed-deletion.md).

**Cause.** Without a command, every file that the pattern named was taken for output.

**Fix.** The first file of a series always stays, and is named, unless the launcher knows that the attempt wrote it. So do all before the first pause of over 2 s,
or before one of ten times the usual interval, as when a run goes on from an earlier run's files.

**A wrong guess.** At first a series whose times all followed within 2 s was taken for a copy, and deleted whole. But a script that writes an initial state, and at once runs a quick solver, leaves the same times.

**Limit.** A second input in the series, written at just the pace of the output, is one of this run's steps by every sign that a file has. Only a feed that starts the solver, or runs under the launcher, can know better.

**Cost.** By hand, the first file stays even if it is output.

**Test.** `test_by_hand_an_initial_state_stays`, in `tests/system/test_feed_deletion.py`.
