# `quorra feed --delete` removed an initial state

**How it showed.** A solver read `out-0.h5`, a year old, and wrote the later steps. Fed afterwards, all of `out-*.h5` were deleted.

**Found by.** A model-run test of [what may be deleted](../feed-deletion.md).

**Cause.** Without a command, every file that the pattern named was taken for output.

**Fix.** The solver may have begun in the series' first pause of over 2 s. So the files before that stay, and are named, unless the launcher knows that the attempt wrote them.
Comparing the first interval with the later ones would not do: a state that is prepared just before a slow solver starts has the very times of its first output.

**What is left.** A series whose times all follow within 2 s is deleted whole. It was copied or unpacked, or one script wrote its initial state and at once ran a quick solver.
And of the files that an earlier, slow run left for this one to go on from, only the first stays: they were sent as this run's steps, and look just like its output.

**Cost.** By hand, a slow solver's first file stays too.

**Test.** `test_by_hand_an_initial_state_stays`, in `tests/system/test_feed_deletion.py`.
