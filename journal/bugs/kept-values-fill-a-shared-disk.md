# Kept values filled a shared disk

**How it showed.** With too low a `wet_share`, 90 runs left 4.8 MB free of 200.

**Found by.** A model-run test of the known issues.

**Cause.** `kept_disk` had no default.

**Fix.** Without one, kept values that have outgrown the plan stop at four fifths of the room that others leave. That goes by what is free now, so it also leaves room where hosts share a disk, and making room ends the wait. A fixed share at the start would have stopped studies that the plan had accepted.

**Test.** `test_kept_values_leave_room_for_a_disks_other_users`.

**Cost.** Every rank with kept values now reads each record's table, which was not timed. A study that has outgrown its plan waits sooner, unless it sets `kept_disk`.
