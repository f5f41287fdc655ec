# `quorra down` overlooked a host that had just joined only to run solvers

**How it showed.** `quorra server --ranks 0 --coordinators 0 --etcd 0` returned, and `quorra down` on another host then failed, saying that the new one could not be told.

**Found by.** `scripts/shake`, in 9 of 25 tries.

**Cause.** The command waits until the leader sees the host's servers. With none it returned at once, before its supervisor had called any other host.

**Fix.** `quorra server` tells the other hosts itself, as soon as its supervisor listens. At first it did so only after waiting for a host without servers, which left the same race under `--no-wait`. `test_a_displaced_run_leaves_the_study_to_its_successor` met that on a busy machine.

**Cost.** A join takes a few seconds longer while some host is silent.

**Tests.** `tests/system/test_joining.py`; and `test_a_host_without_ranks_brings_nothing_from_after_the_backup`, under `scripts/shake`.
