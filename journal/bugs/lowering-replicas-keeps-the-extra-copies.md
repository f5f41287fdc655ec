# Lowering `replicas` keeps the extra copies

This bug is open.

**How it showed.** A study went from three replicas to two. Runs then counted with two copies, but every shard kept three holders, so the study took more disk than `quorra plan` said. No run is at risk.

**Found by.** A tester of the core, by reading.

**Cause.** The choice of targets adds holders until there are `replicas`, and drops only those that have failed or are drained.

**Why it is not mended.** To drop the surplus takes a few lines. But `replicas` is not in the ledger, so a leader cannot tell a figure that was lowered from one that is out of date. A coordinator that has missed a raise [can still lead for a while](stale-leader-keeps-too-few-copies.md), and would then delete copies which the study is meant to have. A safe fix records the figure in the ledger, which needs a new format.

**Test.** `Placement.LoweringReplicasDropsTheExtraCopies`, which is expected to fail.
