# Where a paced study's time goes

**The problem.** With frozen keys and fewer wake-ups, `scripts/bench paced` gave 155 million values a CPU-second, and Melissa 183, on the same
busy Zen 5. The bar is 1.25 times Melissa: 175 ms of processor time for each run, where we took 259. We profiled every server thread in each
window, kernel included, hoping for one bottleneck. **There was none.** The changes below brought us near Melissa's figure, and not beyond: with 300 runs in flight, 183 million against 201.

Figures are milliseconds a second, for both ranks together, at Lockgate's share with 100 runs in flight. The load average was 50 to 190. They
come from single profiles of 30 or 60 s, at runs 600 to 1,500, so a difference of 1 or 2 means little.

## What we changed

| What cost the time | Before | After | The change |
|---|---|---|---|
| The buffer pool's two trees, at 5 µs a call with cold caches | 12 | 1 | A freed block waits in a list for its size. Blocks are joined only when pages are short. |
| Classifying | 38 | 21 | See the next two paragraphs. |
| Copying each slab's codes into the record | 8 | 6 | They are fetched a slab ahead. |
| A list node for each run of each slab, and the walk through them | 11 | 6 | Twelve runs share a node, and a state has one count of references instead of two. |
| etcd | 15 | 10 | Go's monitor thread sleeps for 20 µs at a time while there is work. With a timer slack of 4 ms, etcd wakes 100 times a second instead of 290. |
| Searching a shard's records for the newest | 1.7 | under 0.4 | It looks there first. |
| The whole study | 259 | 220 | That is 182 million values a CPU-second. It was taken before the fourth and sixth rows. |

We had believed that classifying waits for memory. But a loop that only reads the same bytes took 0.3 to 0.45 ns a value, and the kernel took 0.46 with everything
in the cache. It waits for its own chain of four comparisons. Applying the latest comparison last, and two shorter sequences of instructions, took a
copy of its inner loop from 0.31 to 0.24.

The rest came from larger batches. A run predicted its end from the later half of its steps, so after any change of pace the wrong runs were staged.
It now looks back only as far as it must look ahead. **The benchmark itself caused such changes,** by hurrying between its windows, so it now
keeps the real pace for 30 s before each, not 10. Part of that row is thus a fairer measurement. We did not separate the two.

## What lost

- **Ten shards for each rank instead of 16.** Syncs fell from 21 to 15, but the fold rose from 82 to 93. Side by side, the study gave 169 million against 174.
- **Writing escapes without branches, on every processor.** On AVX-512 it took a study's first 300 runs from 6.2 to 5.3 ns a value, together with the shared nodes. On AVX2,
  Highway's `Compress` then cost nearly as much as classifying, a tenth of all unpaced time. We saw that only when a benchmark ran on such a machine. AVX2 has its loop back.
- **Holding an epoch back for half a second,** so that more would have two runs. On paper that saves a tenth, within the bar for acknowledgments. But at Lockgate it
  would idle 32 of the solvers' cores to save 0.6 of the servers'. We did not build it.
- **Halving the pool's slack** was to take a rank's peak from 6.03 GB to under the bar of 6. It stayed at 6.03.
- **Half as many checkpoints** would save about 6, and double both the log on disk and the time to replay it. We did not try it.

## What is left

| At run 630 | ms a second |
|---|---|
| Receiving values and records, of which the kernel's copy is 19 | 29 |
| Classifying | 24 |
| Rounds, and adding up backlogs | 33 |
| The rest of the fold: mostly cache misses, in 3,840 slabs | 22 |
| 64 synced appends | 21 |
| Sending to the backups; checkpoints, reading them back, and scrubbing | 17 |
| The ranks' loops, for about 300 wake-ups | 28 |
| Coordinators, etcd and the supervisor | 30 |

The first 100 runs add about 15 to a study's mean, and a third of that is the first touch of 12 GB. To gain another fifth, the appends and the
loops' passes would have to be shared between shards, and the coordinators would have to halve their cost. With Lockgate's 48 ranks
the coordinators weigh far less than with these two.

**Unpaced, frozen keys gain nothing.** An epoch then has about 100 runs, so 0.2.0's pass over the state was already cheap. Its fold alone takes 1.5 ns a value
in such epochs, and ours 1.75 in epochs of one. What ours pays for each run of each slab weighs more in `throughput`, whose slabs are small.

**A stated error stays several times as dear:** 12.4 ns a value for its fold. Rounds are a third of that, at 570 ns for each series, the search a
fifth, and full gaps an eighth. Classifying exactly 16 runs at once, which fills its vectors, gained at most 7%. Half of `bracketed`'s speed would need about 6 ns.
It has [since reached that](stated-error.md#series-side-by-side-after-all), and the whole server 0.55.

## Again, with wide ciphers and the shared log

This is one trial of `scripts/bench paced --windows 300,1000 --window-s 30 --no-pin`, with two ranks, two copies and 300 runs in flight. `perf` sampled the ranks, which itself adds to the cost of waking.
The load average was 14 to 80. The study took **243 ms a run, or 165 million values a CPU-second.** Run 1,000 stands for all later ones, which are cheaper.

| ms a run, for both ranks | Runs 40 to 70 | At 300 | At 1,000 | Floor | The floor is |
|---|---|---|---|---|---|
| Classifying | 63 | 39 | 34 | 13 | 0.33 ns a value, as measured on a core that is not shared |
| The loops in the kernel, apart from copying | 49 | 35 | 34 | 10 | An estimate. On loopback they also free the senders' pages, and deliver what they send. |
| The cipher | 32 | 25 | 24 | 15 | 205 MB at 0.073 ns a byte |
| The loops' own code, and the heap | 21 | 21 | 20 | 6 | [An estimate](lulls.md) |
| The rest of the fold | 43 | 29 | 24 | 5 | An estimate. Three copies of the codes take 6, and waking 3. |
| The kernel's copies | 15 | 12 | 13 | 6 | 205 MB at 0.03 ns a byte |
| Adding up backlogs | 90 | 24 | 13 | 4 | 4.7 ns a series, every 45 runs |
| Moving markers | 264 | 40 | 11 | 6 | 40 ns a series, every 250 runs, as measured on such a core |
| Synced appends | 9 | 8 | 7 | 2 | One append for each rank |
| Checkpoints and scrubbing | 19 | 9 | 3 | 3 | An estimate. The last window had no checkpoint. |
| Coordinators, etcd and the supervisor | 32 | 32 | 34 | 10 | An estimate |
| **All** | **637** | **274** | **217** | **80** | Near run 1,000 |

No part has more than a sixth, and most are two or three times their floors. Some of that is the sharing of cores. **We made none of them cheaper.** These seem the best to try next:

- **Keep the pool in huge pages.** [Two fifths of it were not](rank-memory.md#with-two-ranks-and-two-copies), and classifying, the cipher and adding up all walk through it.
- **Copy a run's codes once less.** They go from the classifier's scratch to the backlog, from there to `SectionWriter`'s scratch, and from there to the record.
- **Sending took 9 ms** in a later trial with call graphs, for 23 MB of records, two checkpoints in 20 s, and small messages. Receiving took 23, and waiting for events 7.

`ack_p99_s` was 0.67, and 0.44 to 1.03 in four shorter trials, against a bar of 0.3. The first two windows weigh 3% of the study, so they largely decide it. Their median was already 0.3 s, against 0.11 later.
Each run of the warm-up writes 320 MB to the one disk, which tests were sharing.

Melissa took in 223 million values a CPU-second half an hour later, in one window of 20 s, at a load average above 90. That puts us at **about 0.74 of it,** though the two were not alternated.
The bar of 1.25 would be 144 ms a run.

## Beside 0.4.0, on an idle machine

`paced --concurrency 100 --windows 500 --window-s 10`, at the full share, on `48a8698c` and `8a55654e` in turn. Every answer was right. The host took cycles from the third pair.

| | 0.4.0 | Now |
|---|---|---|
| Million values a CPU-second | 98, 95, 74 | 103, 96, 90 |
| Ranks' CPU-seconds a run: runs 0-40 | 1.97, 1.35, 1.74 | 0.73, 0.74, 0.88 |
| Runs 40-50 | 1.62, 1.69, 2.01 | 1.43, 1.44, 1.63 |
| Runs 500-510 | 0.33, 0.35, 0.45 | 0.33, 0.35, 0.37 |
| A rank's peak, GB | 5.65, 5.68, 5.65 | 4.83, 4.76, 4.69 |
| `ack_p99_s` | 0.20, 0.23, 0.32 | 0.19, 0.25, 0.22 |
| `coordination_cores` | 0.035, 0.036, 0.051 | 0.037, 0.043, 0.046 |

**At run 500 that shows no gain,** though the cipher and the shared log each gained by themselves. We suspected the 12 staging slots, which halve the runs that one pass over the state serves.
So we ran three studies side by side, once, on another machine: `--cells 167000 --concurrency 60 --windows 400 --window-s 50 --no-pin`.

| Half the share | 0.4.0 | Now | Now, with 24 slots |
|---|---|---|---|
| Million values a CPU-second | 82 | 116 | 118 |
| Ranks' CPU-seconds a run, runs 400-450 | 0.193 | 0.126 | 0.131 |
| A rank's peak, GB | 3.17 | 2.67 | 3.03 |

The slots are not the cause, and here the gain is 1.4. **The two trials disagree, and we do not know why.** A window of ten runs is short beside a pass of 24 and the time between checkpoints, which
fall at other runs in each build. This window had no checkpoint at all. Next: the full share, with the usual windows of 60.

A third trial ran three studies side by side, once, on separate cores but one disk: `--concurrency 100 --windows 300,1000 --window-s 40 --no-pin`. Every answer was right.

| | 0.4.0 | Now | Now, `error = 2`, a quarter of the share |
|---|---|---|---|
| Million values a CPU-second | 77 | 156, or 0.81 of Melissa | 38, and it fell behind the pace |
| Ranks' CPU-seconds a run, from run 300 (checkpoints) | 0.33 (2) | 0.26 (0) | 0.27 (4) |
| From run 1,000 | 0.47 (11) | 0.20 (2) | 0.20 (3) |
| A rank's peak, GB | 5.71 | 4.89 | 3.53 |
| `ack_p99_s` | 3.9 | 1.0 | 2.8 |

That gain of 2 is flattered: eleven of 0.4.0's checkpoints fell in its last window, which stands for most of the study. So short windows cannot settle this. Time whole studies.

## Two builds in one study

On a busy machine two trials differ by a fifth. But a study's two ranks do the same work, and their folds and loops agreed within 4% in a trial where they differed only in the heap's settings. So we had one rank run the
older program, by a preloaded library that calls `execv` if its arguments name `rank-1`. This is one such study at the full share, with 100 runs in flight, and its answers were right. Figures are ms a run, doubled as if for two ranks.

| | Before | After [the work on memory](rank-memory.md#meeting-the-bar), and the changes below |
|---|---|---|
| Runs 0 to 40 | 439 | 396 |
| Runs 40 to 80 | 599 | 556 |
| Hurrying to run 480 | 268 | 254 |
| Runs 500 to 540, with no checkpoint | 184 | 182 |
| The peak, MB | 4,644 | 4,143 |

**So the gains only paid for the memory, and the bar of 1.25 is missed.** One `paced --concurrency 100 --windows 300,1000 --window-s 30 --no-pin` gave 282 ms a run, or 0.64 of Melissa. Its last window had seven checkpoints,
where two are usual, probably because the shared disk was short of room. `throughput` gave 197, 192 and 164 million values a CPU-second, in turn with 101, 100 and 91 for `48a8698c`: 1.9 times, and 1.8 at worst. Most of that is older work.

| Change | Its own part, before and after | Where |
|---|---|---|
| Fetched records wait for each other, as folds do, and share an append | 11.4, 8.6 | Run 500 |
| A round fetches its next tile after copying this one, not beside the last one's streaming stores | 28, 16 | Run 60 |
| Demand tables of up to 256 bins are read by shuffles | 226, 210 | Run 60 |
| The classifier keeps its writers between slabs, and the next run's first lines are fetched | 2.5, 1.4 | Run 500 |
| Small buffers are aligned by hand, in one block, and have few sizes | 3.1, 1.8 | The spillway, for the sizes alone |
| Sparse parts are expanded by the stretch, and fetched ahead | 19, 15, with all copying | The spillway, run 200 |
| Moments note their escapes before they branch on them | 4.40, 4.21 ns a value, with the second and third rows | The estimator alone; medians of three |
| Files are checked 4 MiB at a time | Not measured | |

**What lost.** Tuning glibc's heap (larger caches, huge pages, no fast bins) gained nothing, and took 190 MB. A narrower store of float64's codes gained nothing. The third copy of the codes stays in the cache, and we
put it at 0.4 ms, so we left it. [Lulls](lulls.md) are still not applied.

The estimator alone, over 2,000 runs with 9 ahead, took 1.50 ns a value on normal values, 1.28 on the spillway, 2.53 on AVX2, 3.21 with moments and 3.35 in float64. Those are single trials, before these changes.

| What is left at run 500 | ms | Floor | What might move it |
|---|---|---|---|
| The loops in the kernel, with its copies | about 40 | 16 | Freeing the senders' pages takes 6, on loopback only; heartbeats to 64 senders perhaps 2 |
| Classifying | 31 | 13 | Longer batches. The last steps of a run have short ones whatever is staged. |
| The cipher | 22 | 15 | A faster cipher |
| Moving markers | 21; 7 at run 1,500 | 6 | About 4,000 instructions for a tile, spread evenly. Fewer would change the bits. |
| The loops' own code | about 20 | 6 | Passes over the shards take 8, nearly all in cache misses |
| Adding up backlogs | 13 | 4 | Waiting escapes are decoded and encoded at each settling, for 2.4 |
| The rest of the fold | about 20 | 5 | Two cold copies of the codes |
| Synced appends | 9 | 2 | |
| Checkpoints, with their transfer | about 15 over a study, estimated | 3 | They are half as many bytes as the records, and are read back three times |

## The figures of 0.3.0

Each column is one run of `83feaf1` at full size, on a Zen 5 that did little else. The three ran one after another, and Melissa was timed with the first.
`bench/results/paced.json` had every figure at `dea97ece`. 0.2.0's column is from another idle machine.

| Figure | Quorra | With `error = 2` | Melissa | 0.2.0 | Bar | |
|---|---|---|---|---|---|---|
| `values_per_server_cpu_s`, millions | 132 | 73 | 139 | 25.8 | | |
| `over_melissa` | 0.95 | 0.53 | | | >= 1.25, with no stated error | **missed** |
| The stated error's speed, over the default's | | 0.55 | | | >= 0.5 | met |
| `share_of_sink` | 0.18 | 0.10 | 0.19 | | | |
| `coordination_cores` | 0.036 | 0.033 | | 0.100 | <= 0.02 | **missed** |
| `idle_cores` | 0.023 | 0.023 | 0.005 | 0.064 | <= 0.02 | **missed** |
| `rank_peak_bytes`, GB | 5.93 | 10.9 | about 2 | 20.7 | <= 6, with no stated error | met, narrowly |
| `ack_p99_s` | 0.31 | 0.43 | | 0.47 | <= 1; <= 3 | met |

- **Trust the ratios more than the figures.** The same kind of virtual machine is far quicker on some days. On one such, `7e1ed82` gave 183 million and Melissa 201, a ratio of 0.91,
  with 0.034 cores of coordination and 0.023 when idle. In between, [waking less](by-the-second.md#waking-less-again) cut both of those by a third in trials side by side. These runs do not show that gain.
- Quorra keeps two synced copies, and Melissa none. Quorra receives floats, and Melissa doubles, as does the sink of `share_of_sink`.
- Melissa's own `rank_peak_bytes` was 12 GB, presumably for its queues while the clock was hurried. With 40 runs in flight it was 2.1.
- On the same 5,000 series, Quorra's worst rank error was 1.1 points, and Melissa's 7.2.
- On an idle Zen 3, which has only AVX2, a shorter run of `d73be1b` gave 131 million.
- With viewers and the launcher, [`lockgate-slice`](load-benchmarks.md#two-ranks-of-lockgate-measured) gave 95 to 111 million over a study's first and dearest 600 runs, on a busy machine.
- [Moments](moments.md#what-they-cost) have figures of their own, and [the journal](paced-profile.md) says where the time goes.

The other options were run once each on `7e1ed82`, at 30% of the share, with 100 runs in flight and one later window, at a load average of 100 to 320. What is paid by the second weighs more
at that size, so compare these rows only with each other, and trust no difference under a fifth.

| Option | Million values a CPU-second | `wire_bytes_per_value` | A rank's peak, GB | `ack_p99_s` |
|---|---|---|---|---|
| None | 83 | 4.06 | 2.3 | 0.63 |
| `--avx2` | 90 | 4.14 | 2.1 | 0.22 |
| `--precision float64`, with files in memory | 78 | 8.10 | 3.4 | 0.76 |
| `--family spillway` | 83 | 1.47, against a bar of 2.4 | 1.0 | 5.0 |

## Three promises beside Melissa

**The problem.** The aim for a flood at 1 cm is three times Melissa's speed, and only a prototype had been timed. Its windows had a quarter too few counts.
[The manual](../docs/evidence/melissa.md#results) has the results. They replace those of the busy Zen 5 above, where the default gave 0.64 to 0.81 of Melissa.

### What the benchmark had missed

It already put the mean cost of the study's checkpoints in place of the windows' own. That is needed: on the flood, three windows had no count and two had many, which together made 137% of the mean. Four things were still wrong.

| Fault | Mend | Its size on the flood |
|---|---|---|
| A hurried rank lets its logs grow to twice their length, and so counts less often. | After every ten runs, the clock waits until no checkpoint is being written. | Not measured by itself |
| The study stopped at its last window, before its largest states. | Every run is played. | Not measured by itself |
| The logs that were left at the end were never charged. | Their count is added. | 3 ms a run, of 106 |
| Other threads send, receive and delete checkpoints, and that stayed in the windows by chance. | The correction is scaled by what a checkpoint costs in all, as measured at the close. | 18% of the correction |

The flood's trial came before the last mend, which would have raised its figure by 2%.

**One fault is left.** Hurried runs share records. In one pair of 130-run studies, counting took 42 ms a run when every run was paced, and 38 when 80 were hurried.
So a wholly hurried log may be a sixth cheaper to count, which is about 5% of the total. Only a study that is paced throughout would settle it.

### The trials

They ran on `da39d502`, with `--threads 2 --no-sink`. The ranks were pinned to four cores, which other work also used. The default's two trials ran at once, and so did the last three.
Melissa was timed by the benchmark's own `time_melissa` while they ran, usually with 100 runs in flight.

| Promise | Options of `paced`, with `--family valley` for the flood |
|---|---|
| 1 cm, on the flood | `--absolute-error 0.01 --cells 150000 --window-s 40` |
| The default | `--cells 83500 --concurrency 100 --window-s 40` |
| `--error 2`, and `--absolute-error 0.01` on noise | `--cells 25000 --concurrency 100 --runs 1000 --windows 300,900 --window-s 30` |
| 1 cm, on the flood, at the full share | `--absolute-error 0.01 --runs 130 --windows '' --window-s 40` |

A second trial of the flood was stopped before its end, for want of disk, so its answers were not checked. Its ranks took 105, 42, 105, 53 and 139 ms a run in the five windows, where the first took 107, 39, 105, 46 and 113.
Melissa slowed in those minutes too, from 103 million to 84.

**Unpaced figures do not predict this one.** All the processor time of the first trial, most of which was hurried, comes to 227 million values a CPU-second. At the real pace it is 169, since each run then has its own epoch and finds the caches cold.

### Where the flood's time goes

This is an estimate for the full share. Counting is scaled from the whole study at 45%. The rest is from runs 40 to 80 of two short trials at the full share, one of them under `perf`, whose ranks took 60 and 70 ms.

| ms a run, of 40 million values | | Its largest parts |
|---|---|---|
| Counting logs, with the checkpoints' transfer and the last count | 82 | In its own threads: increments 27%, the kernel 26%, decoding 18%, checksums 8%, copies 7%, and the old and new counts 7% |
| The ranks' loops | about 46 | Sending and receiving are nearly a third, the cipher a fifth, and checking parts a twelfth. |
| Making records | about 11 | Copies, sorting by strip, and checksums |
| Syncing them | about 8 | The kernel, and checksums |
| Coordinators, etcd and the supervisor | 25 | |
| **All** | **172** | Melissa took 410 at this share, in one window. That is 2.4 times as much, or 2.3 with the records' fault above. |

Three times Melissa would be 137 ms. No function takes more than about a tenth of the whole, so **we mended nothing.** The largest is the increments, which [cannot be made faster](binned-write-path.md#what-failed).
Coordination is shared among 48 ranks in Lockgate, and not two. With none at all, the estimate would still be only 2.8.

The ranks' 55 ns a value with `error = 2` is over twice what [unpaced studies](binned-write-path.md#beside-the-last-release-again) take. The share was small and the study short, and we did not profile it.

### At the full share, on a Zen 5

We then had the disk for the whole benchmark, and ran `scripts/bench paced --melissa` once for each of two promises. [The manual](../docs/evidence/melissa.md#at-lockgates-full-share) has the figures.

**Our estimate of 2.3 was wrong for this processor: the flood gave 1.40.** Quorra took 133 ms a run, for the estimated 172. But Melissa took 187, where it had taken 410 on the busy Xeon.
Melissa's time is one vector loop over memory, and we suppose that this gains more from the faster machine than do our system calls, syncs and scattered increments. The full share has not been timed on a Xeon.

The flood ran on `b932baa4`, before [the third pass](binned-write-path.md#a-third-pass-on-epycs) and a change to etcd's timers, which together should give 3 to 6%. Packages were being installed during Melissa's window, which gave 215 million, and 213 in the other trial.
The default ran on `08cc151d`, beside builds and simulations, and gave 0.83.
