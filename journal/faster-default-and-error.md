# A faster default, and a faster `error`

**The problem.** In 0.5.0 the default estimator's servers took 12.8 ns a value at a study's pace, against a roofline of 4.6, and Melissa's 12.3. With `error = 2` they took
three to four times as long. A profile showed no single cause, so we took the four largest in turn. The bars were 1.4 and 1.6 times 0.5.0's values a server CPU-second.

Unless it says otherwise, a figure is from four cores of an Emerald Rapids at load averages of 40 to 110, where trials in turn differ by a tenth. Versions of the estimator alone
ran at the same time on one core, which makes them agree to about 2%. Compare only within a table.

## Fewer, wider shards

**This change and the next were taken out again.** They are `d59c23f9` and `b8d9802a`. On an idle AMD EPYC, three times in turn, `throughput` gave 110, 124 and 120 million values a CPU-second before them, and 121, 117 and 117 after.
Its `ack_p99_s` was the same, and a rank took 6% more memory. The gain below was noise on a busy machine. Fewer shards also limit how far a study can grow. `throughput` had 24 slots anyway, and
the one `paced` trial [below](#beside-050) showed no gain from them for 1.3 GB more a rank. The rest of these two sections describes them as they were built.

A rank pays for each slab and each shard in every epoch, and had 16 shards however few the ranks. But a failed rank's shards can only go to the others, so more than one for each of those gains nothing.
A rank now gets that many, but at least 4, and the study at least 16. So any study can grow to four times its ranks, and to 16. A shard still has at most 2 million series, so
a restart or a move takes no longer for one shard than it does in a large study. Stored studies keep their shards.

`throughput --threads 2 --runs 2000`, once each and in turn, gave 105 million values a CPU-second for 0.5.0, 116 with today's code and 16 shards a rank, and **127 with 4.**
Its `ack_p99_s` was 10.5, 8.8 and 7.9, and its servers' peak 4,190, 4,383 and 4,094 MiB. At Lockgate's share the limit on a shard's size gives 10 for 16, so less is gained there.

A study with an `absolute_error` keeps 16 for each rank. Its logs are counted a shard at a time, and its costs were fitted with that number.

## More staging, if memory is spare

[Ten slots](rank-memory.md#meeting-the-bar) met the bar for memory, at the price of more passes over the keys. A rank now stages 24 runs if those take under a quarter of its spare memory, and no more than its state.
A stated error had 24 already, as had any run under 21 MB a rank. The plan's most memory includes them, and its least is as it was.

With 10 and 24 slots, at a sixth of the share and five runs a second, a pass served 5.4 and 8.6 runs. Beside the time for moving markers, classifying fell by about three tenths, or 0.5 ns a value.
Those are single short windows with 20 steps, and the ranks' whole time differed by less than the noise.

## Why acknowledgments had become slower

We logged the processor time of each epoch's fold. **All slabs make their pass in the same epoch,** because a run that was not foreseen is missing in them all. With 24 slots, one epoch in about ten took 20 to 38 ms, and the others 3.
With `error = 2` they took 200 and 25. More slots make that epoch longer. Wider shards left it to fewer threads, since a fold's jobs were sized by its one run.
They are now sized by the foreseen runs too. That change was not timed by itself. Making the pass before the run ends would take it out of the acknowledgment altogether, and has not been built.

## Longer blocks

A block of the stated error began with 16 runs, and gained 8 for every 320. Each row is `quorra-estimator-speed --error 2 --ahead 20 --disorder 1` over 4,000 runs, and the worst
of the synthetic families in `quorra-stated-error-trial --cells 256 --seed 11 --failed 20`. No series was outside its error.

| First block | Runs for 8 more | Escapes that bring a round early | ns a value | Peak bytes, random order | A cluster's order |
|---|---|---|---|---|---|
| 16 | 320 | 12 | 11.47 | 258 | 258 |
| 24 | 320 | 12 | 10.84 | 258 | 272 |
| 24 | 160 | 12 | 10.48 | 265 | 283 |
| 16 | 160 | 12 | 10.98 | 258 | 275 |
| 16 | 100 | 12 | 10.56 | 271 | 288 |
| **16** | **160** | **16** | **10.53** | **258** | **281** |

- **Longer blocks alone gain less than we expected,** because more series then collect 12 escapes and have a round early. One such series makes its whole tile pay.
- **The random order misled us.** A first block of 24, with 24 escapes and slightly rarer rounds, was a tenth faster and had a lower peak in that order. In a cluster's order its peak was 302, beyond the plan's 290.
- **A first block of 32** gained nothing over one of 24.
- **With `error = 1` every longer schedule outgrew the plan,** by up to 5% at 400 runs. So a study with more than 60 markers a series keeps the first row.

The two numbers are a record of the study's identity, so no format changed, and a stored study goes on with the schedule that it began with. The scalar reference takes them from `/v1/study`.

## An unforeseen run

A pass of the stated error finds each value's gap, and then which runs of the pass compete for a gap's room. A run that was not in the pass voided all of it. But the gaps depend only on the keys,
so the next pass now takes them from the voided drafts, looks up their room, and finds only the competition again. No bit changed.

| `--disorder`, over 1,500 runs | 0 | 1 | 4 |
|---|---|---|---|
| Before, ns a value | 15.15 | 15.60 | 22.04 |
| After | 15.14 | 15.53 | 21.16 |

That is far less than the count of classified runs had suggested. What an unforeseen run costs is mostly one more unpacking of the keys, which it needs itself.

## Beside 0.5.0

**Every bar is missed.** `dea97ece` and `eaffe399` ran in turn on an otherwise idle AMD EPYC, with the default and `error = 2` at the same time. Three `error` trials were cut off at 150 s.

| Million values a server CPU-second | 0.5.0 | Now | Ratio | `ack_p99_s`, before and now |
|---|---|---|---|---|
| `throughput` | 103, 115, 98 | 112, 113, 110 | 1.08 | 7.8 to 10.8; 7.0 to 11.8 |
| `throughput --error 2` | 43, 45 | 44 | 1.0 | 22 to 25; 30 |
| `paced`, once | 121 | 110 | 0.91 | 0.21; 0.51 |
| `paced --error 2`, at a quarter of the share, once | 36 | 43 | 1.21 | 0.15; 0.25 |

In `throughput` the ranks took 169 CPU-seconds in both, so the gain is the coordinators'. The newer `paced` trial waited 216 s for its host's processors, and the older one 6 s, so that pair must be repeated.
In it a rank's peak rose from 4.1 to 5.4 GB, with the 24 slots.

## Beside Melissa

`paced --cells 64000 --concurrency 100 --windows 300,1000 --window-s 30 --no-pin --no-sink --threads 2`, once, gave 63 million values a CPU-second, and Melissa 74. **That is 0.85, and the bar of 1.25 is missed.**
The disk allowed only a fifth of Lockgate's share, at which coordination is a fifth of the cost. At the full share it has not been measured again.

## What lost

- **Prefetching the default's values and keys into the second cache** gained 2 to 4% of classifying here, and [loses on a Zen 5](default-estimator.md#a-zen-5-drops-prefetches). Leaving the keys to the processor lost a tenth.
  One core reads 0.065 ns a byte here with any kind of prefetch, or none.
