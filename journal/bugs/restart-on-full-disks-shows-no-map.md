# A study that was started again on full disks showed no map

**How it showed.** On a file system without `fallocate`, others took all the room. Then the study was started again, or its leader died between an entry's last sync and its next word.
No map could be read until there was room. On any file system the same followed a real reboot, since a rank then may not go on in its old ledger file, which had the room.

**Found by.** A developer, mending [a change of leader](new-leader-shows-no-map-if-ranks-cannot-write.md); and the reboot by another, while mending this.

**Cause.** The spare file held room for the ledger, but the only way to use it was to delete it. A rank did that at the first write that was refused, and at each start, so others got the room.

**Fix.** The spare file is kept until the ledger needs a new file and cannot make one. It is then renamed, and the ledger is written over its noise, as are later entries. The room is never free.
The noise depends only on the offset, so a restart can tell it from a torn frame, and go on in the same file. If overwriting is refused too, the file is removed for its room, at the last moment.

A rank needs a new file after a reboot only because its predecessor may be frozen on another machine, in the middle of a write. On ext4 and XFS it can tell: if the predecessor's permit names this very
device, and is from before the boot, that process is dead. The rank then goes on in its old file, and spends no spare.

**What is left.** Where overwriting takes room, as on ZFS, others can still take it. No rule of reading can stand in for the write. Suppose that one of three restarted ranks has a last entry.
Either it was published, and a second rank is on an old disk; or it was not, and the first rank may be lost next. A map without it may be stale, and one with it may be taken back.

A spare file serves once, and is renewed when there is room. So on any other file system, such as NFS, a second reboot while the disks are still wholly full shows no map either. The old file cannot be the next spare, for a frozen process may yet write in it.
Without `fallocate` the ledger's own growth may spend it, and then the first reboot shows none.

**Cost.** The spare file has 1 MB more than the ledger, in place of 256 kB, and exists twice for a moment when it is renewed. A ledger file may end in noise.

**Test.** `ShortDisks.StudyResumesToShowMapsWhereNoRoomCanBeSetAside`, `MapsAreShownThoughTheLeaderDiesJustAsTheDisksFill`, `MapsAreShownAfterARebootOnWhollyFullDisks`,
`test_maps_can_be_read_after_a_reboot_on_a_full_disk_that_sets_no_room_aside` and `test_maps_can_be_read_after_many_reboots_on_a_full_local_disk`.
`StudyResumesToShowMapsWhereNotAByteCanBeWritten` and `MapsAreShownAfterASecondRebootOnWhollyFullSharedDisks` are expected to fail.
