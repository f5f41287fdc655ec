# A directory that went back took its high-water mark along

**How it showed.** Two of five hosts went back to before a raise of `replicas`, while the others were off, and served 3 of 8 acknowledged runs. Nothing exposed a copy from an earlier stop under `QUORRA_ORIGINAL` either.

**Found by.** A model-run audit of the whole cluster under faults.

**Cause.** Every record of how far the study had got was in its own directories.

**Fix.** A supervisor copies the mark to the user's home, once a second and when it ends. A coordinator takes that copy as a floor, so the study waits for its newest ledger, or for `quorra restore`.
The note is named after the timeline and a random name in `witness/`. So it follows the directory to any path or machine, while a restore, or the choice between two histories, leaves it behind.

Two other designs were not built. A note of the hosts would miss a rollback on the same hosts. A note for each machine and path would miss a moved copy, and one that a machine had left from a discarded history would stop the study for good.

**What cannot be mended.** If the home goes back too, or jobs cannot write in it, and no other host answers, then a start reads exactly what it would after a power cut at that earlier time, and must resume. Spin shows the loss with `OLD_MARKS=2`.

**Cost.** One small synced write a second in the home, from each host that runs a coordinator, while the mark rises. The note trails by about a second, because a home that hangs must not hold up acknowledgments. It is never deleted.
Every start raises the mark, so a copy needs a restore even if its original has only been exported since. `test_a_copy_starts_though_its_original_was_exported_meanwhile` shows that, and is expected to fail.

**Tests.** `test_two_old_disks_of_three_replicas_hide_no_run`, `test_a_copy_from_an_earlier_stop_shows_nothing_until_it_is_restored`, and the model's rule `NOTING_THE_MARK_AT_HOME`.
