# How sure the maps are, and when to stop

**The problem.** Quorra bounded its own error, which is small, and said little of the larger one: that 4,000 runs are not infinitely many. The page drew
a convergence curve, and its guide advised stopping when that looked low enough.

The figures marked "model" are from a NumPy model that came before the code. [The benchmark](#the-benchmark-before-050) has those of the servers.

## The interval

The number of runs below the true percentile is binomial, which gives two ranks between which it lies. The servers do not know the values at those ranks.

| Option | Coverage of a 95% interval |
|---|---|
| The estimates at those ranks | As little as 84%, at a dam break's p99 (model). |
| **The far ends of those ranks' guaranteed intervals** | At least 99.2%. It is two to seven times as wide as one from every value (model). It needs no state. |

A run that is running or has failed may have any value, and the slow ones are often the largest floods. So they are counted among the trials, and
assumed to lie on whichever side widens the interval. The ledger records their number with each epoch, so an old epoch always gives the same answer. The price is
that p99 has no upper limit while many runs are in flight. We show that as infinite, rather than give a limit that is not known.

The two intervals are *guaranteed* (`lower`, `upper`) and *confidence* (`confidence_lower`, `confidence_upper`), and their percentiles *exact* and *true*.

## Stopping

These are coverages of one series' true p95, with 300 runs at once (model).

| Rule | Run time unrelated to the value | Correlated 0.9 | The top tenth 5 times slower |
|---|---|---|---|
| It has moved little since half the runs | 98%, but 43% of answers were outside the tolerance | 46% | 0% |
| The counted runs' interval is narrow | 96% | 27% | 0% |
| The same, and the running runs then finish | 96% | 97% | 96%, with 9% outside the tolerance |
| **Only at declared counts, when nothing is running** | 95% | 94% | 94%, with 2% outside |

The third rule stops sooner, but a stated error is promised only at counts that are known from the start. On the servers, the last rule covered 94.7 to 95.5%.

**The decision needs no state of its own.** The study begins with the first count as its run count, and a launcher extends it when the verdict on its last
epoch is no. So no run beyond a count can start before the verdict, whoever launches it, and a launcher that dies is followed by one that reads the same verdict. A
flag in the launcher would have had to be saved, and agreed between the launchers of several allocations. The cost is that the status shows the next count as the total.

**The verdict uses series that keep their values,** at least 2,048 random ones, and the distance from the map's estimate to the ends of their exact confidence intervals. By
the maps' own intervals a study with the default estimator would hardly ever stop: in the model, its p99 reached the maximum in 96% of series.

A table whose first rows are unlike the rest is refused with `stop_at`, since the runs up to a count would be no sample of the study. So is a first count too small to
set any limit to an outer percentile.

## The benchmark, before 0.5.0

These were measured at 3658523.

| Figure | Bar | Measured | On what |
|---|---|---|---|
| Kept values that differ, among `broken_statements` | 0 | 0 of 131 million | 4,000 runs on three ranks. During the last 400, a tenth of the attempts die and one rank loses its disk. Then another rank is killed. |
| `true_percentile_coverage` | 0.95 | 0.992 | The worst of five percentiles and four families, at 4,000 runs, with `error = 2`. The default estimator has 0.998. With each series' 20 largest runs still running, the worst is 0.997. |
| `coverage_after_stopping` | 0.92 | 0.950, 0.947 and 0.955 | Three seeds of 600 trials, each of one normal series' p95, judged at 250, 500 and 1,000 runs. About 1% ended outside their tolerance. |

In the stopping trials the servers give the verdicts, and the benchmark extends the study as the launcher would. [The journal](kept-values.md) has what keeping values costs.
