# One failed look at a lock ended every running simulation

**How it showed.** The launcher asked whether `quorra run` still held its lock, and got ENOLCK or ESTALE once. It
concluded that the command had died, and ended all its jobs.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** `FileLock::holder` answered "nobody" on nearly any error.

**Fix.** It repeats the look, and if that still fails, answers that the lock is held by a process that cannot be seen.

**Test.** `test_one_failed_look_at_a_lock_costs_no_simulation`.
