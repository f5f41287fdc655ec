# Going round the page cache

**The problem.** Every epoch appends to each shard's log and syncs it, on two ranks, and checkpoints
are written and read back. The first `File` used the page cache, and paced its own write-back so that
a checkpoint's dirty pages would not stall the log's syncs. A quick probe put that at 0.65 to 1.5 ns
of CPU for each byte, which is more than receiving the byte costs.

**The alternative.** Copy into 2 MiB of aligned memory, and write that with `O_DIRECT`. The ragged
ends of an append still go through the cache, so the file's format and size are untouched, and no
caller has to align anything. Large reads go the same way. Where direct I/O is refused, the cache
serves.

`experiment-disk-path`, on ext4 on a virtual disk, in CPU nanoseconds a byte of the calling thread.
Three alternating rounds, on a busy machine:

| Work | Cached | Direct |
|---|---|---|
| Append 100 KB and sync (too small to go direct) | 4.11, 2.65, 3.91 | 4.91, 2.40, 2.92 |
| Append 400 KB and sync | 1.37, 1.14, 1.74 | 1.66, 1.04, 1.43 |
| Append 1 MB and sync | 1.25, 0.95, 1.22 | 0.74, 0.59, 0.70 |
| Append 10 MB and sync | 3.41, 2.96, 3.14 | 0.33, 0.40, 0.42 |
| Write 200 MB, read it back by 128 KiB | 1.73, 1.42, 1.39 | 0.72, 1.18, 0.89 |
| Write 200 MB, read it back by 2 MiB | 0.93, 0.61, 0.85 | 0.50, 0.79, 0.62 |
| The slowest small sync meanwhile, in ms | 12–29 | 13–20 |

The cached figure at 10 MB is out of line with the probe's 0.65 to 0.69. We suspect pages that the
virtual machine had never touched, but did not confirm it.

**The choice.** Direct, from 128 KiB for writes and 64 KiB for reads. It wins from 1 MB up, and reading
a checkpoint back now tests the medium and not the cache. The price is that a second read of the same
section goes to the disk again. The cached `File` is in `experiments/io_paths`.

**What we had not expected.** An append with its sync costs about 0.3 ms of CPU however small it is.
Below 1 MB that matters more than the path, so the way to spend less is fewer and larger appends.
