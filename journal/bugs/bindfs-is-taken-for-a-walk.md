# bindfs is taken for a walk

**How it showed.** With the study's directory on bindfs, the whole first wave of 62 attempts was discarded as if `du` had run.

**Cause.** The launcher set each dead end's time of access to 0, and left out its time of writing. bindfs ignores such a call, so every dead end looked used.

**Mend.** Both times are given. The same study then counted 468 runs, and discarded no attempt.

**Test.** `test_bindfs_is_not_taken_for_a_walk`.
