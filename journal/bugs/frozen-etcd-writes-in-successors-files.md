# A frozen etcd could write in its successor's files

**How it showed.** By reading. A sole member restarts on its own data. If its machine had only been frozen, and the locks were local,
the old etcd woke with the same log and database open.

**Found by.** Someone reading the code. Who it was is not recorded.

**Cause.** The fence covered what Quorra writes, and etcd writes for itself.

**Fix.** etcd is given a link to its folder, which is named after its manager. A successor removes every such link. If the owner of one
has not surely ended, it also replaces the files by copies.

**Cost.** After a power cut, a member copies its files once. With no room for that it begins afresh, and is refilled from the ranks.

**Test.** `SoleManager.KeepsItsDataFromAMemberOnAMachineThatWasOnlyFrozen`.
