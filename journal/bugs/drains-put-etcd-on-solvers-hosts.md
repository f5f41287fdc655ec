# Drains that had left no etcd member put new ones on every host

**How it showed.** [Three drains at once](two-drains-leave-too-few-ranks.md) retired all of etcd's members. One of the new ones was on a host that had joined
only to run solvers. Dead hosts were given them too, and coordinators likewise.

**Found by.** A developer, reading, and then a test.

**Cause.** Every host with a supervisor was taken.

**Fix.** Only hosts with ranks are, and of those the ones that answer, if any does.

**Cost.** None.

**Test.** `test_drains_on_hosts_with_their_own_directories_leave_a_member_of_etcd`.
