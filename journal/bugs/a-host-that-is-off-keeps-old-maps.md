# A host that is off during an edit keeps its old maps

This cannot be mended, so the manual states it.

**How it shows.** A host with its own directory exports `maps.nc`, and is switched off. A run is then withdrawn. That file still has the run.

**Found by.** A model-run test of edits.

**Cause.** Nothing of Quorra's runs on that host, and no other can reach its disk.

**Why no fix is possible.** Until Quorra runs there, that disk has the same bytes whether or not the edit was made, so a program that reads the file cannot tell. Only two rules would prevent that. Deleting the maps at every stop loses a finished study's result, and a power cut skips it. Refusing edits while a host is off lets one dead machine block a withdrawal, and its file outlasts a drain too.

**Test.** `test_a_host_that_is_off_keeps_its_old_maps_until_it_starts`.
