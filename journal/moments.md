# Moments and sensitivity

## The problem

Melissa gives means, variances and Sobol' indices, and Quorra did not. A sum cannot be rebuilt from the log, which holds only the gap
into which each value fell. Yet it must survive a power cut with the same bits, and without storing the runs.

## What is logged

These were compared in NumPy first. Errors are those of the mean, in Monte Carlo standard errors at 4,000 runs, for the worst family.

| Option | More log, bytes a value | Error | |
|---|---|---|---|
| Read the moments from the markers | 0 | 2.0 | Their certain bound is 10 to 35 standard errors. |
| Log the values | 4 | 0 | That stores the runs: 15 TB a copy for Lockgate. |
| A byte within the series' range, rounded to the nearest | 1.02 | 0.41 | One outlier puts all other values on the lowest level. |
| **The same, rounded at random** | 1.02 | 0.04 | |
| Four bits within the gap, rounded at random | 0.5 | 0.05 | |

## The byte against four bits, timed

Four bits had lost only by argument, so [`experiments/moment_bits`](../experiments/moment_bits/main.cpp) times the inner loops of both, on a state too big for any cache. It is no whole estimator, and it gives
the four bits their best case. They are found while 24 runs are classified at once, with markers that never move, and no value escapes. Figures are nanoseconds a value, to find a level and to add it up.
They are the median and the range of three trials on a busy Zen 5. The four bits' first part is the difference of two larger times, which is why it is so noisy.

| Markers, and instructions | The byte | Four bits within the gap |
|---|---|---|
| 16, as in `bracketed`; AVX-512 | 1.3 (1.2 to 1.4) | **0.8** (0.4 to 1.5) |
| 16; AVX2 | 2.2 (2.1 to 2.3) | 2.4 (2.3 to 2.5) |
| 32, as with `error = 2`; AVX-512 | **1.5** (1.2 to 1.6) | 2.7 (2.2 to 2.9) |
| 32; AVX2 | **2.2** (2.1 to 2.3) | 3.1 (2.9 to 4.7) |

The means' errors were 0.02 standard errors for the byte, and 0.03 and 0.01 for the four bits. **We had expected the four bits to be slower everywhere, and were wrong.** With `bracketed` on AVX-512 they are quicker, because
they need no pass of their own over the values. They also halve the extra log, which this does not count. On the server, moments cost about 4 ns a value in all, of which the estimator is 2, so that might save up to 1 more.

**We kept the byte.** It is quicker with a stated error, which the demo and the tutorial use, and where the fold is already dearest. It is one mechanism for every estimator, where four bits would have to follow
each one's rounds, escapes and overflow. And it moves no value by more than 0.4% of the range, where a long tail's gap can be most of the range, of which four bits resolve 7%.
The price is half a byte a value, and perhaps a sixth of the time of a `bracketed` study with moments.

## How it fits into the fold

The moments are a *supplement* that wraps the percentiles' estimator, with a state and codes of its own. A field that asks for none gets the plain estimator, and so runs and writes what it did before.
The sums are settled at run counts that depend only on the step, and the rounding on the run's id. So no batching, replay or move can change a bit.

The estimator alone, over a study's first 1,000 runs, takes 3.0 ns a value, 5.1 with moments, and 6.4 with six inputs (one busy trial each). Finding levels waited for memory, since it reads 8 bytes of range for each value.
Fetching ahead, and finding escapes by a mask, took the moments' part from 2.7 to 2.2 in an earlier trial. [The evidence](moments.md#what-they-cost) has the whole server. We did not try finding levels while
runs are classified, which is what made the four bits quick.

## Sensitivity

These too were compared in NumPy first. Entries are the worst input's error at 1,000 runs, in points of variance.

| Method | Ishigami | g | Flood | Mostly dry flood | |
|---|---|---|---|---|---|
| Pick-freeze, as in Melissa | 9.6 | 12 | 9.8 | 16 | It also needs its runs in groups. |
| Ten bins of each input | 6.2 | 3.1 | 2.6 | 3.4 | |
| Six cosines | 2.5 | 2.2 | 2.6 | 3.2 | |
| Regression, from the percentiles' codes alone | 6.1 | 5.7 | 2.6 | 3.9 | More runs hardly help. |
| **Regression on six polynomials, from the byte** | 2.1 | 1.1 | 0.4 | 2.8 | On real servers: 2.0, 1.1, 0.5 and 2.6. |

It gives no total indices, so we state the unexplained share, which bounds them.

## What trying it showed

We sent eleven awkward families in both precisions, with and without a stated error: dry, NaN, constant, rarely wet, 10¹² ± 0.01, cubed Cauchy, subnormal, near overflow, a few steps apart, steadily rising, and spread over many decades. The study of 600 runs was extended halfway,
and had dead runs, a paused rank, two killed ones, one kept down, and a crash of everything. Replaying its manifest one run at a time, on two ranks instead of four and with AVX2, gave the same bits in all 56 variables. No moment that we checked was outside its margin. But we found these:

- **The main input was noise** where no input mattered. For the cubed Cauchy it named one in 64% of the cells. It is now named only if its share exceeds its margin.
- **Each sensitivity map regressed the whole manifest again,** on the thread that serves the API. It now adds only the new runs.
- **The cap on an epoch did not know of the sums,** so a long epoch could have held them all twice. It now counts them. With six inputs, `scripts/bench disk` peaked at 1.16 GB a rank, against a plan of 1.26.
- **The benchmark first read 0.09 for the dam break.** That was one mean of −9 × 10⁻⁴⁶, served as the nearest float32. The benchmark's half step had itself been rounded to 0.

## The benchmark, before 0.5.0

### Moments

Seven families of 4,000 runs are sent in both precisions: normal, 100,000 ± 1, lognormal, heavy-tailed, 70% and 99% dry, and a real dam break.
Errors are in Monte Carlo standard errors: the root mean square over a family's series, for the worst of the four moments.

| Figure | Measured | Bar |
|---|---|---|
| `moment_error` | 0.040, for the lognormal; 0.019 for the normal, and 0.017 for the dam break | at most 0.05 |
| `broken_statements` | 0 of 50,296 moments | 0 |
| `extra_log_bytes_per_value` | 1.04, beside the percentiles' 0.57 | at most 1.05 |

**In a float32 field, `moment_error` forgives the half step by which the answer itself is rounded.** Without that it is 0.14 for 100,000 ± 1, and 0.09 for the dam break, where one mean is
smaller than any float32. A float64 field is forgiven nothing.

#### What they cost

These are from [`paced`](../docs/evidence/melissa.md), with and without `--moments`, in million values for each CPU-second of the servers. Melissa computes the same percentiles and the same four moments.
The first row is from runs one after another on a quiet Zen 5, at `83feaf1`, with windows up to run 1,060. Each other row is one trial of all three at once, on a busy
one, unpinned, with 60 runs in flight (Melissa: 40) and windows up to run 360.

| Size | Without | With moments | Speed kept (at least 0.5) | Melissa with moments |
|---|---|---|---|---|
| **Lockgate's full share** | 126 | 75 | **0.60** | 64 |
| Half of the steps | 125 | 79 | 0.63 | 110 |
| A quarter | 88 | 65 | 0.74 | 102 |

So Quorra was 1.17 times as fast as Melissa at full size, while Melissa was the faster by 1.4 to 1.6 times in the smaller trials. We have not found out why Melissa lost so much more at full size, so trust neither lead far.
At full size a rank's peak memory rose from 5.9 GB to 7.5.

### Sensitivity

Each model has 200 independent Monte Carlo designs of 1,000 runs. The errors are the worst input's root mean square, in points of variance. Pick-freeze, which Melissa uses, is computed
in NumPy from as many runs.

| Model, and its inputs | `sensitivity_error` (at most 3.5) | Pick-freeze | `sensitivity_coverage` (at least 0.9) | Widest margin |
|---|---|---|---|---|
| Ishigami, 3 | 2.0 | 9.4 | 1 | 8.0 |
| g, 10 | 1.1 | 11.7 | 1 | 4.9 |
| A river over a dyke, 8 | 0.5 | 10.3 | 1 | 2.2 |
| The same, dry in four runs of five | 2.6 | 14.9 | 1 | 29.2 |

Coverage is the share of the designs in which both the first-order and the total index lie where [the guide](../docs/guide/sensitivity.md#reading-a-share) says, for the worst input.
[The journal](bugs/margins-leave-out-heavy-tails.md) has it for long tails.

## What the margins allow for

Each value is logged as one of 255 even levels, from the least to the greatest that its series has had. It is rounded up or down at random, so the sums have no bias.
A value beyond those is logged whole, and a dry one is exact. **The moments are the exact ones of values that were each moved by at most 0.4% of their series' range.**
Their margins allow for that, and for rounding to the field's precision. So they hold for certain, but are pessimistic. The real error is a few hundredths of the sampling error, which no margin here includes.

For the shares, each series is regressed on polynomials of degree 1 to 6 in each input's quantile. Unlike a moment's, a share's margin does include the sampling error. That grows with the unexplained share and the kurtosis,
and above all where the response climbs steeply at an end of an input's range, since much of a long tail's variance lies beyond any run. Expect about
± 12 points from 1,000 runs if half of the variance is due to an `extreme-value` inflow with `shape = 0.1`, and ± 2 if it is normal. No margin can allow for an event so rare that no run has met it.

Just after there are enough runs, if one input's margin in a cell is over 100%, none of its shares can be trusted. A correlation between inputs that is too slight for a warning widens the margins.
A column with more than seven values that have no natural order may have part of its effect left unexplained. The median series of a real dam break was 75% unexplained.
