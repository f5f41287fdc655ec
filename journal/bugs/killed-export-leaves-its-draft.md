# A killed export left its draft for ever

**How it showed.** `quorra run` was killed as it wrote `maps.nc`. On a disk with room for one such file, the same command then failed for lack of room, and named no draft.

**Found by.** A tester of the operator's tools.

**Cause.** Only a destructor removed `maps.nc.XXXXXXXX.partial`.

**Fix.** An export locks its draft, and removes the user's other drafts of that file which nobody has locked. Locks may be local to each machine, so it leaves
one that was written in the last ten minutes, unless it needs the room.

**Cost.** With such locks, of two exports of one file from two machines on a disk with room for one, the first now fails instead of the second.

**Test.** `test_the_draft_of_a_killed_export_makes_way_for_the_next`.

**At a stop.** A supervisor killed the process that was renewing the maps after an edit, which left its draft. It now asks that to end, and waits up to 5 s. The test is `test_a_stop_leaves_no_draft_of_the_maps_that_an_edit_renews`.
