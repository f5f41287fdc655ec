# Where a rank's memory goes

**The problem.** At Lockgate's share a rank took 5.8 GB for 2.6 GB of state. The bar is 4.2. **It is missed.**

We logged every block that the pool gave out, with its caller, in `paced` with one rank, one replica, 100 runs in flight and 500 or 600 runs. So backups' records are
left out. Each column is one trial. The peak comes while the benchmark hurries, near run 300.

| MB | 12 slots | 9 slots, and the three changes below |
|---|---|---|
| States: the present one (2,600), former ones and doubled slabs | 2,833 | 2,796 |
| Staged values | 981 | 729 |
| Backlogs, and runs classified ahead | 647 | 440 |
| Records, and buffers for the disk | 106 | 80 |
| The pool's holes, the heap and the program | 239 | 354 |
| **The peak** | **4,806** | **4,399** |
| The pool's blocks, at the true pace | 3,930 | 3,680 |

0.4.0 took 5,759 with its 24 slots. The second column has a backlog of 45 runs for 68, a sixty-fourth for former states, and a sixteenth for doubling.

## What each saving costs

| | Saves, MB | Costs, ns a value | |
|---|---|---|---|
| 12 slots for 24, of which one stays free for three | 950 | 0.07 | Taken |
| A backlog of 45 runs | 200 | 0.04, estimated | Taken |
| Sizes rounded to 1/128, for 1/32 | 50 | | Taken |
| A thirty-second for former states | 80, estimated | More late reads are replayed; not measured | Taken |
| 9 slots for 12 | 240 | 0.08 | Not taken |

Even all of them left the peak above the bar, so we kept the last one's speed. A batch saves passes over the state, so staging is now three eighths of
the state, between 12 and 24 runs. A stated error thus keeps more slots.

With those taken, and 12 slots set by `staging_memory`, one such trial peaked at **4,672 MB,** and kept 3.2 of the pool's 4.2 GiB in huge pages. Its `ack_p99_s` was 0.77,
which is one acknowledgment, while tests shared its disk. The two trials above gave 0.08, and 0.4.0 gave 0.29.

## The pool lost its huge pages

After 500 runs of 0.4.0, only 1.6 of 5.3 GiB were in huge pages, and the rank had spent 15 s in the kernel since its warm-up. Codes of 20 to 100 KB come and go among
states of 700 KB, and leave holes of 3 to 5% of the pool. Its slack was 1.3%. Beyond that it unmapped its shortest holes, each of which split a huge page.

We replayed the second column's log through a model of the pool. Of about 4,000 MiB, so many stay huge:

| Slack | Shortest holes go first | Longest go first | And blocks are joined at once |
|---|---|---|---|
| 1/64 | 440 | 624 | 710 |
| 1/32 | 420 | **2,606** | 3,482 |

We had expected more slack to be enough, and a real trial kept 584. Joining at once [was too slow](paced-profile.md), but in a pool with far more holes: try it again.
Separate pools for small and large blocks would take 160 MB more.

The warm-up now keeps all 33 runs. As buffers of 44 KB they left 1.4 GB of holes in the model when the first states replaced them. So 17 runs of a slab share a buffer, which leaves 0.1.

## Receiving

First touches were 45% of the rank's time in its first 55 s, at about 3 ns a byte on this virtual machine. They fall with the peak. Later frames reuse the pool's pages, a dense
part is checked by its size alone, and staging copies nothing. We changed nothing there. Checking sparse parts was 1% of a rank that took the spillway.

## Next

Staging holds each run whole, yet a slab needs the values only at the moment that it classifies them. If a rank asked for one step of the next 30 runs, classified them and
dropped the values, it would need two or three runs' room, and its batches would be longer than ever. That is the way to about 3.5 GB. A run that is overtaken by a round
must then send that step again, as must one whose shard is reloaded or handed off, and a grant cannot yet ask for one step.
