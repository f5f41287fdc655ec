# `quorra down` overlooked a host that had just joined only to run solvers

**How it showed.** `quorra server --ranks 0 --coordinators 0 --etcd 0` returned, and `quorra down` on another host then failed, saying that the new one could not be told.

**Found by.** `scripts/shake`, in 9 of 25 tries.

**Cause.** The command waits until the leader sees the host's servers. With none it returned at once, before its supervisor had called any other host.

**Fix.** It then tells the other hosts itself.

**Cost.** Such a join takes a few seconds longer while some host is silent.

**Test.** `test_a_host_without_ranks_brings_nothing_from_after_the_backup`, under `scripts/shake`.
