# A command that was suspended in its turn kept all others waiting

**How it showed.** A batch job was suspended while `quorra server --foreground` was adding its host. Every later `up`, `run`, `server`, `boot` and `drain` waited, without a word, until it was resumed.

**Found by.** A developer, who was mending the drain of suspended jobs.

**Cause.** A command [waits only 10 s for another's turn](slower-of-two-starts-stops-the-study.md), but it first waited for the lock on `locks/setup` without a limit.

**Fix.** The lock's holder writes in its file every 2 s. A command that has seen no change for 10 s deletes the file, and locks a new one. It then overtakes the other, as where locks are local.
A limit alone would have had commands overtake one that is merely slow, as when it waits for an export to end.

**Cost.** The first command after such a suspension waits 20 s. A turn has one more thread.

**Test.** `test_a_batch_job_that_is_suspended_in_its_turn_does_not_keep_the_others_waiting`.
