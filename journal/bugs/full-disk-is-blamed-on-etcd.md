# A full disk is blamed on etcd

**How it showed.** Someone filled the file system to its last block. `/v1/status` said that it waited for etcd, whose remedy is to start or
drain hosts.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** etcd exits on a full disk, and the coordinator knew only that it did not answer.

**Fix.** A coordinator that has lost touch with etcd tries a small write on its own disk, and names the disk if there is no room. That shows
a quota too. The maps themselves were [mended later](no-map-on-disk-without-free-block.md).

**Test.** `test_a_full_disk_leaves_maps_or_is_named` in `tests/audit/test_short_disks.py`.
