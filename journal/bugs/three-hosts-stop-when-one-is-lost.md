# Three hosts with the default `ranks` stop when one is lost

**How it showed.** A study was started with `--hosts` of three, and a rank's host lost power. Nothing was acknowledged in 55 s.

**Found by.** A model-run audit of the whole cluster under faults.

**Cause.** Coordinators and etcd grew to three by themselves, but ranks stayed at two, of which one is no majority.

**Fix.** A study whose file names no `ranks`, and which begins on three or more hosts, is dealt three. The third stands like one that `quorra server` added, so no later start takes it away, and a stored study keeps the ranks that it has.

**Test.** `test_three_hosts_get_three_ranks_and_keep_them_through_edits`.
