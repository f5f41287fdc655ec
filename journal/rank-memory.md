# Where a rank's memory goes

**The problem.** At Lockgate's share a rank took 5.8 GB for 2.6 GB of state. The bar is 4.2. It was missed at first, and [is now just reached](#meeting-the-bar).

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

## With two ranks and two copies

Each row is one trial of `paced`, with 300 runs in flight, at load averages of up to 130. The first went on to run 1,030, and the others to 420. All answers were right.
Times are ms a run for both ranks, near run 400. The first row's are from runs 300 and 1,000.

| Slots | Share for doubling | For former states | Backlog | Peak by run 60, MB | **Peak** | Classifying |
|---|---|---|---|---|---|---|
| **12, as it is** | 1/10 | 1/32 | 45 | 4,363 | **4,733** | 39, 34 |
| 8 | 1/10 | 1/32 | 45 | 3,901 | **4,420** | 43 |
| 8 | 1/20 | 1/64 | 45 | 3,912 | **4,257** | 35 |
| 8 | 1/10 | 1/64 | 30 | 3,857 | **4,414** | 44 |
| 6 | 1/14 | 1/64 | 45 | 3,680 | **4,107** | 51 |

- **A slot is 78 MB.** Hurrying adds 350 to 560 MB to the peak, and the pool then keeps those pages.
- **A shorter backlog saved nearly nothing,** where we had guessed 100 MB or more. Near the peak a slab has a round every 75 runs, which already cuts most backlogs short.
  That trial also let a link sleep until 1 MiB had come, for 512 KiB. We dropped that: a rank's loop woke only 116 times a second without it.
- **A twentieth for doubling** makes epochs shorter than `state_memory_test.cpp` allows. A fourteenth passes.
- Only 2.3 of the pool's 3.8 GiB were in huge pages at run 415 of the third trial. So it still splits them, and classifying may be paying for that.

**The last row meets the bar, and we did not take it.** [Its patch](../experiments/rank_memory/README.md) adds about 14 ms to each run, or 6% of the whole server, which is already short of its own bar.
Its disk was nearly full, so it wrote six times as many checkpoints, and its peak is not quite comparable. Hurrying from run 80 to 260 took it 52 s, the trials with 8 slots 28 to 38 s, and the first 10 s.
The load rose in the same order, so time `throughput` and `tail` on an idle machine before taking it. A user who is short of memory can have the slots' saving now, with `staging_memory`.

## Meeting the bar

We logged the pool's blocks again, with two ranks. At the true pace they came to 3,900 MB. The peak of 4,493 came only while finished runs queued: an epoch of eight runs then had 350 MB of
doubled and former states, and up to 200 of records, on top of a full staging. Holes and the heap added 230. **So staging now lends its room to long epochs:** a slot for each run that waits
beyond the first, up to nearly half of its slots, or five. Each row is one trial of the full share on a busy machine, with the higher rank's figures.

| Each row adds to the last | Runs | Peak, MB | In huge pages at the end |
|---|---|---|---|
| Before | 420 | 4,824 | 2,829 |
| 11 slots, of which 5 are lent; a fourteenth for doubling, a sixty-fourth for former states; the pool joins before it cuts | 420 | 4,104 | 3,047, and falling |
| A slack of 1/22 for 1/32; 300 runs in flight for 100 | 420 | 4,193 | 3,869 |
| A backlog of 40 runs, and less room for former states between epochs | 1,530 | 4,190 | 3,632 |
| Codes in buffers of one size, frames of six shards, 10 slots, and no early joining; 100 in flight | 540 to 1,030 | 4,143; 4,177; **4,201** | 3,762; 3,737; not read |

The slack was then cut to 1/26, which should take off 27 MB. **That last step was not measured.**

- **Lent slots come back only after 16 runs.** At first they came back at once, and each long epoch evicted whoever had been let in: a hurried spillway had 233 evictions in 280 runs.
- **A lower peak made the pool worse.** The true pace now needs nearly all that it has, so holes forced it to unmap pages and touch new ones, which took 20 ms a run in one rank's window.
- **Joining before cutting** cut the pages given up from 844 MB to 318 in a replay of the log. We took it, and it cost 4 ms a run in the pool's trees. Ten other policies did little or no better in the replay.
- **The cure was in the sizes.** We modelled a paced rank's blocks. Buffers for codes had about ten sizes, each with its own highs and lows; with one size, the trees' operations fell from about 370 a run to under 150.
  Frames of 660 KB fitted none of the gaps between keys of 708 and counts of 616; cut in three as well, the model gave up no pages at all. Either change alone still did. Beside a rank
  without one size of codes, in the same study, the trees fell from 3.6 ms a run to 0.05, and the rank was 5% cheaper despite having a slot less.
- **The price is in classifying:** 25.5 ms a run with 10 slots, beside 20.2 with 12. A slot is worth about 2.5 ms.

## Next

Staging holds each run whole, yet a slab needs the values only at the moment that it classifies them. If a rank asked for one step of the next 30 runs, classified them and
dropped the values, it would need two or three runs' room, and its batches would be longer than ever. That is the way to about 3.5 GB. A run that is overtaken by a round
must then send that step again, as must one whose shard is reloaded or handed off, and a grant cannot yet ask for one step.

**Staging each shard's runs in bursts needs no such resending.** We have not built it. A grant already names its shards, so the protocol would stay as it is. Put a rank's shards in G groups. Withhold a streaming run from a group
until that group has only L runs left, and then grant it the next B at once. If the groups take turns, they hold L + B (G + 1) / 2G runs on average. With G = 4 and L = 1.5, seven runs' room gives batches of 9, and with G = 16, of 10.
But frames become G times smaller, and `Staging` must count bytes in place of slots, while a sealed run must still get all its room at once.

On paper bursts gain only 3 to 5 ms, since L must cover the runs that finish out of turn. **Dropping a slab's values once they are classified** would halve staging too, with no change to grants. But slabs fall into step,
because each classifies all that is staged, so they would have to be kept apart. It also saves little before run 300, when rounds are near and the peak comes, and nothing with moments. We built neither.

## The parts of the plan

| Part | Size |
|---|---|
| Estimators | Up to 1.5 times the state of its primary shards, or 1.25 with a stated error, plus two shards and up to 180 MB |
| [Overflow](../docs/reference/accuracy.md#overflow) | Usually none; at most the spare memory, or `overflow_memory` |
| Staging, for runs that are about to finish | `staging_memory`: by default its share of 10 to 24 runs, and at least 512 MB. Raise it if many more finish together. A stated error adds room for their codes. |
| Log records and handoffs | A quarter of the staging for each replica, and a sixth more. Kept values come on top. |
| The ledger | About 120 bytes a run, and three times that while a rank fetches it |
| Pinned epochs and spare buffers | What the other parts leave unused |
| The program | About 90 MB, with 16 MB or more for each thread, and up to 82 kB for each solver's connection |

The least memory stages only one run. The ranks of a host share its memory, or its control group's, equally. The plan leaves out the host's other processes,
and large answers that a coordinator has yet to read.
