# An extension counted a shared disk once for each host

**How it showed.** By reading. Two hosts on one disk of 1.2 GB were allowed an extension whose kept values needed 1.4 GB.

**Found by.** Someone reading the code. Who it was is not recorded.

**Cause.** Ranks were taken to share a disk only if they shared a host.

**Fix.** Each rank reports the identity of the folder above its own: its inode and its time of birth, or on a network file system its inode alone.

**Test.** `test_an_extension_counts_a_disk_that_hosts_share_only_once`.
