# A stated error

> **Superseded in part.** The promise stands, but [packed tiles](packed-tiles.md) replaced the slots that held a series.

**The problem.** The brief promises that every cell lies within a stated error. With `bracketed` the statement comes afterwards,
cell by cell. Its worst bound at full size was 25 points, and six in ten intervals of p1 and p99 reached the sample's extreme. After
200 runs its worst cell was really 17 points off. A lab cannot sign that in advance.

No fixed size can promise an error in every order: half way through a study, later runs can still make any value seen so far the
median. So either the error or the memory must give way. We chose the memory. [accuracy.md](../docs/reference/accuracy.md#why-it-holds) has the
argument. A first prototype made [the comparison](#other-summaries) with Greenwald-Khanna, t-digest and KLL.

The sections before [At every count](#at-every-count-in-any-order) describe a design with *corridors*, which assumed that all planned runs would count, in shuffled order.

Unless said otherwise, figures are for `error = 2` and 4,000 runs in biased order, on 256 series of each of 17 kinds of data.

## Overflow: a marker at a time, and early

The prototype gave a series another block of 32 slots, and only when no marker at all could be dropped. On frozen keys, with a round at
each growth of a fifth, that went badly. A gap that is full stays full: a split gives both halves the whole width, so every later value
in it must become a marker for good. It is cheaper to refuse a drop well before it would break the promise.

| A drop is refused | Bytes at the end, worst data | Series that end with overflow | Values that found their gap full, for each series |
|---|---|---|---|
| Only if it breaks the promise | 372 | 18% | 35 |
| Above a pressure of 30 | 348 | 16% | 31 |
| Above 5 | 269 | 7% | 16 |
| Above 2 | 265 | 21% | 5 |
| **Above a pressure that rises from 0.6 to 6 over the study** | 257 | 0.6% | 3.4 |

The last row also has the other constants fitted, by a random search. So series lie end to end, each with the markers that it has, and
one that overflows is folded, logged and read by the same code as the rest. A constant cell has one marker, and takes 10 bytes.

**The first fit cheated.** It was scored on the bytes at the end, as the benchmark's bar is. It reached 256 by taking 308 in the middle of the
study and giving them back. A rank must be sized for the peak, so the search was run again with the peak in its score, and the benchmark now prints
both. With the escapes that wait for a round, the peak is still 290 on the worst data.

## Holding both sides

The prototype let a gap go once it was near enough to the target, except on the outer side of a tail. Then 23% of the intervals of p95
reached below p90. We tried holding both sides of the tails only, against holding both sides of every percentile, each with its own fit.

| Held | Peak bytes of markers | Full gaps met | Median intervals wider than 10 points |
|---|---|---|---|
| The tails | 260 | 2.3 | 0.5% |
| **All** | 268 | 3.7 | none |

Holding all costs 3% more at the peak, and gives one rule: every interval ends within twice the error.

## What gained little

- **A longer warm-up.** Keeping 32, 64 or 128 values before the first round gave 311, 304 and 301 bytes, in the untuned version. We keep what fits in
  the markers' own room, and the steps end their warm-ups at 16 different run counts, from 40 to 64, so that no epoch pays for all of them.
- **Narrower keys** were not built. A marker on an atom needs its whole key, and more than 32 markers add a bit to every code, for which the log has no room.
- **Choosing the slots by simulation.** A sum does as well, and is the same on every machine: over the runs, each corridor's share of the values over its
  limit. We searched for the fewest slots that kept the peak within 6% in 19 settings, and fitted two factors to it.

## A round at the last run broke the promise

While the constants were being fitted, 3 of 21,760 readings came out with a bound of 17 or 18 ranks where 16 were promised. All were in slabs whose round
fell on run 4,000 exactly. That round took the promise to be over, and dropped markers freely. No other setting had shown it. A round now keeps to the
corridors of the run that it ends. Every study now ends with a round, which leaves no escapes waiting, so every test meets that case.

## Full gaps, on frozen keys

Runs are classified before their turn, but whether a value finds its gap full depends on the runs before it in the manifest. Each gap has a byte of
room, which every classified value uses up, even those of runs that later die. Only a gap that runs out is counted exactly, so the room decides no bit. At first each
value in such a gap went through the whole backlog, which was a seventh of all the time. Now the gap is counted once, and then followed.

## Runs that come later than the window

The audit broke the error in two ways, and both times the report said so. A study that was extended along a sorted table reached 19 points for 2. No shuffle
can mix an extension with the runs before it, so such a study now takes the setting for any order, unless Quorra draws the parameters itself.

The other way was to let the top 21% of the runs fail, and to retry them at the end. We moved the most extreme runs of 4,000 to the end of a random
order, in 7,168 series of 14 families. With up to 600 of them no series was outside, although the proof covers only 330. With 800, 2,880 series were.

- *A failed run could keep its place in the window.* Then a study with 330 failures would never finish.
- *Corridors could follow the manifest.* The latest place in the launch order among the counted runs is a function of the manifest, and can stand for
  "runs counted plus the window" in the proof. The error would then hold in any order, and a late run would cost only memory. But each widening must
  discard what was classified ahead and count every gap's room again. That is the better design, and we have not built it.
- **`quorra retry` warns, and every cell is checked at the end.** We chose this, since it takes a sixth of all runs failing on one side to matter.

## The log

Five bits for the gap and one for a tie came to 0.93 bytes a value on the dam break's water fraction, against a bar of 0.88. Few values tie, but enough to need
the plane in every group. Storing that plane by the byte gave 0.875.

## Speed

`bracketed` works on 16 series at once, one in each lane. Here series differ in length, and a round makes a different number of changes to each, so
we kept the series apart and put markers, or runs, in the lanes. Rounds and readings are then written once, for the scalar definition and the kernel alike.
These are CPU times of `quorra-estimator-speed` on a busy Xeon with AVX-512, in ns a value over a whole study. `bracketed` took 2.1.

| Version | Time |
|---|---|
| Each value compared with all of its series' keys, and counted by itself | 20 |
| Sixteen runs searched at once, whole blocks counted at once, and tight gaps followed | 18 |
| The same, once GCC was kept from unrolling loops of 16 before it could vectorise them | 14 |
| **The same, with two more loops written so that it could** | 12 |

A third of what remained was in the rounds, and that goes by the change, not by the round: with a third fewer rounds, it fell by a twentieth. An approximate
division gained nothing, and pricing a round's drops and moves together lost.

### Series side by side after all

That left `paced --error 2` at 0.35 of `bracketed`, against a bar of 0.5. **Keeping the series apart was the wrong guess.** Searching, counting and pricing
one series at a time left most lanes idle, and waited on branches. The stored form stays, with series end to end. But the kernels now turn a tile's 16 series into
lines, of which the *i*-th has each series' *i*-th marker, work on those, and turn them back. The scalar definition is separate, plain code again.

Each row is the commit that made the change. All ten ran at once, three times, on a Zen 5 at a load average of about 80: `quorra-estimator-speed --error 2
--slabs 4 --copies 8`. Entries are the median and the range, and differences under a tenth are noise.

| Commit, and change | Fold, ns a value | Replay | A map, ns a cell |
|---|---|---|---|
| `94442fe`, the last row above | 12.5 (12.1-13.0) | 5.5 | 1,340 |
| `b7031c3` **A tile's series side by side** | 7.4 (7.1-7.6) | 3.2 | 860 |
| `f8b18ea` No second round until every slab has had its first | 7.4 (6.8-7.6) | 3.0 | 970 |
| `c2f5879` Tight gaps side by side too, and the codes' low planes as nibbles | 6.6 (6.4-6.7) | 3.1 | 920 |
| `bf03ea4` No split of a gap that is already full, and fewer moves | 6.6 (6.3-7.0) | 2.9 | 930 |
| `d7b9c9f` The first round is worked out once for all series without ties | 6.2 (5.8-6.5) | 2.8 | 920 |
| `e447fa2` Counts are fetched ahead | 6.1 (5.8-6.7) | 2.7 | 800 |
| `62aba7d` Only the exceptions to ties with the minimum are logged | 6.5 (5.7-6.7) | 3.0 | 890 |
| `6fc4b13` Rounds at growths of a third, not a fifth | 6.2 (5.7-6.4) | 2.8 | 900 |
| `00f9e37` **Percentiles are read side by side** (`11fd15c`) | 5.9 (5.9-6.4) | 2.6 | 230 |
| `bracketed`, at that commit | 2.0 (1.6-2.1) | 1.0 | 96 |

So one change gave most of the gain, and several gave none that this trial can show. Some of those were made for a study's first runs, which weigh little in a mean.
On eight machines, acknowledgments had taken up to 14 s from run 42 to run 85, because each slab's second round came 8 runs after its first. The fold is still three times as dear as
`bracketed`'s. [The whole server](paced-profile.md#the-figures-of-030) is nearer, since it pays as much for everything else.

The errors hardly moved. Before and after, the worst family's mean error is 0.35 points, its series end at 258 bytes, and its log takes 0.875 and 0.869 bytes a value.

## At every count, in any order

Corridors broke the error whenever runs failed or were retried: [with 1% failed](bugs/failed-runs-break-stated-error.md) by a little, and
[with a tail retried](bugs/retried-runs-break-stated-error.md) fivefold.

**Corridors that follow the manifest were the wrong cure.** They mend a retry, but not a run that fails for good. Nobody knows which of the runs
to come will count, so early in a study the answer may still be almost anywhere, shuffled or not. And the memory peaks early. So we gave up the
shuffle, and gave each gap the limit of the smallest run count at which it could hold the answer. That deleted the window, the hypergeometric
tails, the risk of 10⁻¹², and the counts at which the error was due. An extension needs no refusal, since every one keeps the error.

**Full gaps were then the trouble.** When many values came into one gap, each became a marker that was born full, and could be dropped only as the
limit grew. With p90 alone and 10,000 runs, retrying the top tenth took a series from 270 bytes to 1,674. Counting now stops at 27/32 of the limit.
The first values that escape become markers with the rest as room, and a series keeps a *reserve* of those, between which the later ones are dropped. No retry then took
that series past 757 bytes. With 1/8 of the limit as room, the median alone at `error = 0.5` outgrew its reserve by far, and with 1/4 ordinary series took a fifth more.

**Fewer slots were slower.** With 48, many gaps stayed full and a fold took 30 ns a value, against 5.2 with corridors. We fitted the constants again with the
log's size in the score, as a measure of the escapes. That gave 60 slots, and 15 ns against 5.8 on a busier machine.

**The plan's overflow** is a round's escapes, which is a hard bound, and a little more than the reserve. We tried 25 settings, with 1 to 19 percentiles,
errors from 0.5 to 25 and 120 to 100,000 runs. In each, 40 bands of 1% to 80% of the values came last. None passed its plan.

## Other summaries

A prototype of this estimator was compared with others of about its size, on 12 kinds of data with 4,000 runs in random order. The
entries are the mean and the worst real error, over all the kinds.

| Summary | Bytes | Log | p50 | p99 | What it promises |
|---|---|---|---|---|---|
| `error = 2` | 257 | 0.72 | 0.16, 2.0 | 0.06, 0.40 | The error, in advance, and a bound for each cell |
| Greenwald-Khanna, targeted and of fixed size | 256 | 1.0 | 0.93, 3.4 | 0.16, 0.68 | A bound for each cell |
| t-digest | 244 | 4.0 | 2.3, 41 | 0.06, 1.6 | Nothing |
| KLL, at its smallest | 296 | 4.0 | 2.1, 13 | 1.4, 13 | A probable error, the same at every rank |

The prototype assumed shuffled runs, and so was smaller. Greenwald-Khanna is the nearest relative. It answers with a marker instead of stepping between
two. The other two need every value whole, so their log would store the runs.

## Further figures

These are from `scripts/bench accuracy --error`, as recorded at `05626539`. [The manual's](../docs/reference/accuracy.md#a-stated-error) were measured again for 0.5.0.

| `error` | Runs | Mean error | Mean bound | Bytes a series: at the end | and at most | Log, bytes a value |
|---|---|---|---|---|---|---|
| 2 | 4,000 | 0.24 | 1.24 | 196 | 311 | 1.2 |
| 2 | 1,000 | 0.44 | 1.20 | 202 | 298 | 1.7 |
| 2 | 200 | 0.52 | 1.12 | 195 | 298 | 3.6 |
| 1 | 4,000 | 0.15 | 0.62 | 334 | 540 | 1.9 |
| 1 | 1,000 | 0.23 | 0.59 | 349 | 499 | 2.9 |
| 1 | 200 | 0.22 | 0.50 | 334 | 479 | 4.4 |

At 4,000 runs, about 1 in 100,000 intervals of p1 and p99 reached an extreme that was not the answer, and none of p5 or p95
reached p10 or p90.

With `error = 2` and 4,000 runs, and all series peaking together:

| How the runs finish | Bytes a series: at the end | and at most | Log, bytes a value |
|---|---|---|---|
| Up to 35% fail for good: at random, in one tail or in the middle | 246 | 270 | 1.3 |
| Those are retried at the end | 430 | 542 | 1.5 |
| Runs on one side of some rank hang until they fill every slot | 234 | 475 | 1.2 |
| Sorted | 249 | 606 | 5.0 |
| Closing in from both ends, or spreading out | 453 | 1,004 | 5.2 |

After a random tenth, 27,000 roughly sorted values took ten times the planned state.

Robbins-Monro steps split the gaps before they fill, and read the estimate, which is then kept between markers that certify it. They decide the typical error and the memory, but not the promise.
[`packed/series-inl.h`](../src/estimator/packed/series-inl.h) is the definition.
