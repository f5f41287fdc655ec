# A dead machine's clock keeps the next job out

**How it showed.** `quorra run` was killed on a machine whose clock was 5 s ahead. The next, on another machine, was refused as "in use".

**Found by.** A model-run test of restores and moves.

**Cause.** A lock had been watched, and found silent, but its last heartbeat was then compared with this machine's clock.

**Fix.** A lock that the watch found silent is not held, unless it has changed since or is locked.

**Test.** The one with a clock that is ahead, in `tests/reported/test_restore.py`.
