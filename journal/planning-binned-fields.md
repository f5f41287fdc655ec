# Planning a study with binned fields

## The problem

The plan, the start, the pacer, the epochs' cap and the API each asked which estimator the study had. That worked while one estimator
served every field, and its size followed from the run count. A binned field breaks both rules. It can stand beside any estimator,
and the data decides its size.

## Costs and guarantees by field

`study/field_costs.h` gives one field's costs, and `study/guarantee.h` its promise. The formulas for the older estimators moved behind them unchanged.
`quorra plan --json` was compared before and after for twelve studies: three estimators, with scenarios, moments and kept values.

## Which figure to use

For a range of *B* bins and *n* runs, a histogram takes up to about *B*/32 + (*B*/8)(1 + log₂(32*n*/*B*)) bytes. That is 674 for 10 m at 1 cm and 4,000 runs.
In the prototype, a real flood's wet cells took a fifth of that, and a dry cell took nothing. No one figure suits every decision.

| Decision | Figure | Why not another |
|---|---|---|
| What `quorra plan` prints | The upper estimate, with its assumptions | A typical figure would fill the disk of whoever has noisy data. |
| Whether to refuse a study for its disk | Nothing for binned fields, and a warning by the upper estimate | The upper estimate for Lockgate is 650 GB a copy, and the prototype's valley suggests 75 GB. A study that fits would be refused. |
| How long the logs may grow | A fifth of the upper estimate | By the upper estimate, a roomy disk would get the shortest logs, and count 32 runs at a time for 256. A rank shortens its logs anyway when its disk runs short. |
| A rank's least memory | One run of the worst size, and 100 MB for each count or read | Staging must be able to finish one run, whatever its values. |

Refusing a study until it gives `expected_range` was also considered. The range changes no answer, so the plan guesses 1,000 errors and says so.

The pacer's 20 ns a value was not measured in a study's first runs. It is half of the default estimator's figure, because those runs are only logged.

## Judging the error

A binned field's rank error reaches 99 points where a cell varies by less than the error, and nothing is wrong there. So `/v1/accuracy` gives no ranks for it.
It compares the sample's estimates with their exact percentiles, in value. The other series cannot add to that, so they are not read.

## Measuring in place of guessing

For the synthetic valley, the upper estimate was 4.7 times the disk that the study took, so nobody could size a machine by it. And an error of 10 µm or of 5 m was accepted without a word.
The plan's pilot, the status's projection and the advice on errors all need the same thing: how widely each series spreads. So all three use one `FieldSample`.

| Design | Verdict |
|---|---|
| Extrapolate the ranks' stored bytes | Before the first compaction there are only logs, which grow in proportion to the runs. Histograms do not. Not built. |
| Have the ranks count a sample of strips, and report the bytes | That is exact for today's runs and error, but says nothing of 4,000 runs or of another error. It needs a new message too. Not built. |
| **Read nine percentiles of about 1,000 series through `/v1/maps`** | Built. It is in the field's units, so it serves any error and any pilot's estimator. The servers did not change. |

A run's bytes depend on how smooth it is in space and time, which percentiles cannot show. So they come from the ranks' own count of their records. Each report keeps both in `launcher/samples.json`, since a pilot's servers have usually stopped.

A histogram's bytes follow from the runs between each two percentiles, and the bins between them. The first model let the tails grow as an exponential's do, and allowed for counts 30% above a stretch's mean.
We compared it with a NumPy model of the packing, for 640 series of 4,000 runs at 1 cm, from a pilot of 32 runs. It was then changed, on these same data.

| Bytes a series | Packed | First model | Half of that growth, and no allowance |
|---|---|---|---|
| valley | 173 | 231 | 188 |
| river | 224 | 257 | 204 |
| normal | 223 | 264 | 209 |
| spillway | 57 | 51 | 41 |
| mostly dry | 123 | 119 | 91 |

A pilot of 32 runs has not seen the cells that only rare floods reach, so it is a quarter too low where most cells are seldom wet. From 256 runs the last two rows were 50 and 113.

### Against whole studies

Each study had three ranks and 24 steps, at 1 cm, and was planned from its first 32 runs. The disk is that of all ranks, in MB. Each ran once, on a busy machine, with a sample of 4,096 series.
The bytes of a run were within 2% in all four. The real flood is blends of 18 ANUGA runs, on 7,286 cells, and the others have 20,000.

| Values | Runs | Without a pilot | With one | The peak that it took |
|---|---|---|---|---|
| valley | 2,000 | 1,536 | 402 | 325 |
| a real flood | 2,000 | 551 | 121 | 107 |
| spillway | 2,000 | 1,536 | 91 | 104 |
| normal | 1,000 | 1,350 | 394 | 375 |

**Footprints are foreseen much less well.** In 3,000 runs that each reached 1% of 4 million cells, a rank ended with 141 MB. The plan gave 571 MB without a pilot, 71 MB from 32 runs, and 225 MB from 300.
The plan therefore says so when a pilot's runs seldom wet the same cells, and [goes by their codes](#footprints-and-long-series).

The sample was then cut to 1,024 series, and read on eight threads, because each step that it has costs a chain of every logged run. With 400,000 cells and 120 steps, `quorra status` went from 0.45 to 0.21 s, and projected the same disk.

On a disk of 75 MB, the status warned after 20 runs, and projected 229 MB. The study waited at run 143, and both ranks were killed. Once the disk had been enlarged, it finished with 237 MB in use, and all its maps within their error.

### Memory

Ranks know nothing of a pilot, so they set their budgets by the upper estimate, and a backlog can fill those. A pilot therefore does not lower the plan's *most* memory. The plan also gives a *usual* figure: the runs that are due,
one epoch's records, and a share of the buffers for counting and reading. That share, 0.35, is fitted to two measurements, so these are no test of it. With it, and Lockgate's two threads, the plan gives 461 MB for the second.

| A rank of | Usual, with a share of 0.25 | Measured | The plan's most |
|---|---|---|---|
| Two, with 1 million cells and 120 steps, and 48 runs at once | 400 MB | 388 MB | 5.0 GB |
| Forty-four, in the full Lockgate with its viewers, at run 666 | 396 MB, for one thread where it had two | 590 MB | 2.0 GB |

### Advice on the error

An error is called too fine if the median wet series has over 1,000 bins from p5 to p95. That is about the sampling error of a median in a million runs.
It is called too coarse only if nine wet series in ten span at most two bins, because a reservoir or a calm sea is rightly constant. The sample's own bins hide a spread that is smaller than they are, so that remedy can only say "or less".

## How far off a map could be

A pilot's report was a table of 0.00%, although its p95 had no upper limit. The report now begins with both errors in the field's units.

| Design | Verdict |
|---|---|
| The random sample that keeps its values, as for a tolerance | In a study of 900 series it had 4, so it cannot say where the worst is. It also knows nothing of weights. |
| Add the confidence planes to every export, and tally all cells | They are two more reads of every series, for figures that are printed to two digits. |
| **Read both intervals of up to a million series of each field** | Built. `/v1/maps` already gives them for every kind of field, so there is no case for each estimator. |

"Four times the runs" halves the error only in the limit, and never if a tenth of the runs fail. So the report searches for the count at which the interval's ranks are half as far apart. From 100 runs that is 380 at the median, and 320 at p95.

## Footprints and long series

The plan took every run to wet all that is ever wet, and so refused a national study. `runs.footprint_share` now scales a run's codes, its kept values, and the runs that each histogram has.
It is one key of the runs, and not of each field, because the field that has `outside` is often not kept. Without it the plan guesses 1% and says so: like `expected_range`, it changes no answer.

For 16 cells and 100,000 steps, the plan charged each step the 23 kB of bookkeeping that has belonged to a bundle since [steps were bundled](many-steps.md). It also halved the state between two ranks, although there is only one shard.
With `error = 2` the least memory fell from 4.6 to 2.3 GB, for 496 MB of state, and a rank that counted 250 runs peaked at 0.85 GB. With the default estimator it fell from 3.6 to 1.3 GB, and the peak was 0.77 GB.
Most of what is left is the allowance for a checkpoint and a reader that each hold on to the only shard while it is replaced. Those runs met neither, but a slow disk could.

A constant reader and one checkpoint took the first of those ranks to 1.12 GB in 420 runs. The allowance stays, since nothing stops the worst case. The plan now prints its *usual* figure for every study, with the states that a round doubles:
0.99 GB for that rank, and 0.69 GB for the default estimator's. That term was added after seeing these measurements.

### The disk, from few footprints

A sample of 1,024 series says little when each run wets one in a thousand: from 32 runs it had no wet series at all, and the plan gave no histograms. But the ranks know the size of a run's codes exactly.
If the runs seldom wet the same series, the plan now takes a wet value to be 1.2 bytes of those, and spreads them over the series that `footprint_share` implies. The sample gives only the number of bins.

Each study had 3,000 runs on 4 million cells, with a mean footprint of 1%. The figures are one copy's histograms in MB, as planned from 32, 300 and all of the runs. The last log was not yet counted, so the truth is a little above the checkpoints.

| Values | By the sample | By the codes | Checkpoints at the end |
|---|---|---|---|
| streams | 0, 2.6, 13 | 18, 9.3, 22 | 15 |
| valley | 42, 269, 355 | 134, 248, 294 | 164 |
| spillway, which was not used to make the model | | 32, 52, 58 | 50 |
| streams, with footprints of about 6% that were not declared | | 64, 45, 80 | 24 |

So the figure was from nothing to 2.2 times the truth, and is now from 0.6 to 1.8 times, if the share is right. What remains is mostly the bins, which are counted from 0. The first 32 runs also lacked the large events, which make half of the volume.
