# Lowering `replicas` kept the extra copies

**How it showed.** A study went from three replicas to two. Runs then counted with two copies, but every shard kept three holders, so the study took more disk than `quorra plan` said. No run was at risk.

**Found by.** A tester of the core, by reading.

**Cause.** The choice of targets added holders until there were `replicas`, and dropped only those that had failed or were drained. It could not do more while the ledger lacked
the figure, since [a coordinator that had missed a raise](stale-leader-keeps-too-few-copies.md) would have deleted copies which the study was meant to have.

**Fix.** With [the figure in the ledger](../replicas-in-the-ledger.md), the surplus backups are dropped: first any that is not up, then any that shares a host with another
holder. The copies that stay are read again first, since only those that go could repair them.

**Cost.** That reading.

**Test.** `Placement.LoweringReplicasDropsTheExtraCopies`, the `ChangeOfReplicas.LoweringThem*` scenarios, and every seed, which must end with exactly `replicas` holders of each shard.
