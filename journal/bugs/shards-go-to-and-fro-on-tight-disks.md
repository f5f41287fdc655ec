# Shards went to and fro between ranks whose disks were tight

**How it showed.** In a simulated study that waited for room, the same shards changed their primary every minute or two, for as long as it waited. Each time they were loaded again.
The ledger also gained about two entries a second, until the fullest ranks had no room for it.

**Found by.** The simulation.

**Cause.** A full rank is late, so it was shed, and its heir was as full. Or a sound primary was blamed for its full backup, gave that its shards, and got them back.
The entries were the timers of copies that waited for room.

**Fix.** A full rank's lateness counts neither against it nor against its sources. Its shards move when there is room for them. A copy that waits for room has no timer.

**Cost.** A full rank is no longer shed early, so it always keeps its shards for 5 s. Handoffs cover that time.

**Test.** `ShortDisks.MovesEndAndMapsStayOnTightDisks`.
