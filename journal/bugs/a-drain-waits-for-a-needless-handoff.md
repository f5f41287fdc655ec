# A drain waited for a long run, over a handoff that nobody needed

**How it shows.** A keeper restarts with a damaged handoff, and every shard then catches up. While any run is attached, a drain of that rank says that it waits for late shards, for as long as the run takes.

**Found by.** It was a known issue, and a model's test of 0.6.0 reproduced it.

**Cause.** The keeper could not tell which epochs had counted on the file. So it waited for two more epochs, or until no attempt was open.

**Fix.** Only an earlier process can have reported that file, and no epoch after this one's `Register` counts on its word. The file goes once every holder has the last epoch before that ([the gate](../inherited-files.md)).

**Cost.** None.

**Test.** `InheritedFiles.ADamagedHandoffDoesNotHoldUpADrainWhileALongRunGoesOn`.
