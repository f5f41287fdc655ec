# A run of many steps took ten times its `client_memory`

**Found by.** A model-run test of the library.

**How it showed.** A run of 64 cells, 100,000 steps and three totals grew by 80.6 MiB, with a budget of 8.

**Cause.** The budget counted only values, and a spilled slab kept its whole record in memory.

**Fix.** Five changes, each measured with those before it.

| Change | Growth |
|---|---|
| A spilled slab keeps 16 bytes, its checksums and its starts. | 39.4 MiB |
| Empty parts keep no checksum, and the spill counts the records of slabs in memory. | 26.4 MiB |
| A send waits for room for those records too. | 20.3 and 24.6 MiB |
| A small slab keeps one checksum for all its parts. | 17.1 to 22.8 MiB, in 9 tries |
| A write takes at most 1,024 slabs, and a record counts as 512 bytes, not 256. | 16.0 to 20.3 MiB, in 9 tries |

**Still open.** The index of a spill is outside the budget: 24 bytes for each step of each field, and up to 16 more for each shard if it is large or sparse. A run that saves, or whose values fit the budget, keeps whole records. To bound them, the index would have to be on disk.

**Tests.** `test_a_run_of_many_steps_stays_within_its_memory`, whose strictest case is expected to fail.
