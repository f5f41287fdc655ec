# No map was served on a disk without a free block

**How it showed.** Someone took every block of the study's disk, and whatever was freed. No map could be read until there was room, and a stopped study could not be started to read one.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** Only a leader shows maps, and it needs etcd, which exits when it cannot write. The next leader needs a promise and an entry on most ranks' disks, and the spare
file's room was taken as soon as it was given up. A node that restarted could not post its new address, and a start insisted on writing `origin` again.

**Fix.** No rule of reading or of takeover has changed, so no answer can be stale that could not be before. Instead, what they write always has room.

- A wiped etcd member whose disk refuses a trial write keeps its data in `/dev/shm`. A sole member that exits on a full disk is wiped at once.
- The ledger file has 1 MB allocated beyond its end, which counts against a quota beforehand. A rank that restarts, and cannot rewrite the file with as much room, goes on in the old
  one if all of that is sound.
- The roster's items and the coordinators' addresses are overwritten in place if they cannot be replaced, and a directory that is in place keeps its `origin`.

We did not let a leader read without etcd's word: that is what keeps answers right when more disks are lost than `replicas` allows. Where `fallocate` does not work,
or overwriting needs room, there is only the spare file. [A later fix](new-leader-shows-no-map-if-ranks-cannot-write.md) covers a change of leader there.

**Cost.** 1 MB of disk for each rank, and a trial write of 1 MB at each start of etcd. A member in memory holds up to three 64 MB logs there until it next starts, and forgets when its manager ends.
A start on a full disk does not expose an older copy that is later written over the same files.

**Test.** `test_maps_can_be_read_on_a_disk_without_a_free_block`, `test_maps_can_be_read_after_restarts_without_a_free_block` and `ShortDisks.NewLeadersShowMapsOnWhollyFullDisks`.
