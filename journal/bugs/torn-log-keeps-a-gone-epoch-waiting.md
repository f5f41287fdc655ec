# After a power cut, an epoch that was gone gave 503 without end

**Found by:** a model-run test of [the rule for last copies](../last-copies.md).

**How it showed.** A power cut left zeros at the end of one rank's log, while a run was in flight. A request for an epoch that had long been let go was then told to ask again, for as long as it did so, and never got its 410.

**Cause.** A part of a file where nothing sound is found may hold anything, so the rank called no epoch gone. Each request renewed the epoch's pin, and the pin kept the rank from giving up on that part.

**Fix.** Only segments that the rank has seen, and set aside, make it answer "not yet". Files are kept for a pin just as before.

**Cost.** If every holder of a shard restarts, and cannot read an older checkpoint as it does so, a snapshot may get a 410 until the fault has passed.

**Test:** `tests/system/test_torn_logs.py`.
