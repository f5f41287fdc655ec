# etcd could not make its folder again on a full disk

**How it showed.** The directory of a study's only etcd member had been deleted, and the disk was full. The study could not be started to read a map.

**Found by.** Not recorded.

**Cause.** A member [kept its data in memory](no-map-on-disk-without-free-block.md) if there was no room, but it still needed its own directory, and on most file systems a new one takes a block.

**Fix.** If there is no room to make it, a folder in `/dev/shm` stands in for it until the member's manager ends. The member begins empty, as it would have anyway.

**Cost.** None.

**Test.** `test_maps_can_be_read_though_etcd_has_no_room_for_its_folder`.
