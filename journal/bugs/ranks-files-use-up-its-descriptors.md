# A rank's own files used up its descriptors

**How it showed.** With 256 descriptors and three replicas, a study stuck at 32 runs: every rank ran out, restarted, and opened the same files
again. Under the plan's own limit, a reader that pinned epochs was enough to leave no descriptor for a solver.

**Found by.** The independent review of 0.3.0, in its review of the protocol.

**Cause.** A rank kept every log and checkpoint open, and nothing bounded their number.

**Fix.** A rank's files share at most half of its unreserved descriptors ([`file_pool.h`](../../src/platform/os/file_pool.h)). Beyond that,
they are closed in turn, and opened again when they are used. The other half is always there for solvers.

**Cost.** Under a low limit, a read or an append may have to open its file first.

**Test.** `test_a_study_with_few_descriptors_still_finishes`, `test_the_planned_limit_is_enough_while_a_reader_pins_epochs` and
`RealDisk.AnyNumberOfFilesShareAFewDescriptors`.
