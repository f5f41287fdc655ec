# After one server of three was lost, the repair stopped for ever

**How it shows.** A few new copies have a log and no checkpoint, and nothing more is downloaded, although the disks have room. Their handoffs can never be deleted, so the keepers shut, and then no run is acknowledged. It stopped 4 of 6 studies whose disks were of the pilot's size.

**Found by.** A model's test of 0.6.0.

**Cause.** A download began only if the disk had room for `Shard::state_bytes`, which was 128 times the log's bytes for each run. The bytes were those of the whole log, but the runs were only those that the files could rebuild. A new copy fetches its log while its checkpoint is on the way, so it had no such runs, and the figure was 128 times the whole log. The first download began before any log had come. One that had to begin again was refused for good. The same figure was too large for any copy with a gap in its log, and just after each count, when the only record is the proposal's.

**Fix.** `Record` and `NotHeld` say how large the sender's checkpoint is, and a download asks for just that room. The bytes for each run come from the same records as the runs do. Records beyond a gap are fetched only while their checkpoint is being downloaded and has room, so they cannot crowd it out.

The figure's other users were checked. The size of log files and the waste of shared files now follow the source's checkpoint. A copy with a gap can now have an overgrown log, so it is left out of the arrears by which the leader paces the runs.

**What failed.** The first scenario had the source refuse the download, and passed without the fix: a refusal also holds back the log. The log must arrive first.

**Cost.** Protocol 18, and 8 bytes in each `Record`.

**Test.** `MeasuredDisk.ARepairEndsThoughItsDownloadsMustBeginAgain`.
