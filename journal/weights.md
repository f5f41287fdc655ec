# Weights

**The problem.** Flood studies sample rare events on purpose. In 160 stratified ANUGA runs of a valley, one cell's p99 was 1.70 m, and its 100-year depth 0.54 m.
Rates are often revised after the runs, and a bad run is sometimes found only once it has been counted.

**The design.** A [kept field](exact-maps.md) has its wet values on disk, so a read carries a whole-number weight for each place in the manifest, and ranks store none.
Weights in the estimator's markers would serve every timestep, but could be neither changed nor withdrawn. They were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is the table kept? | After `design.table`'s text and a zero byte. Every digest, cache, proposal and invitation then has it, and no format changed. | A new member of the definition, which has four encodings. |
| Which weights has an earlier epoch? | The present ones. A reader names their digest, and gets a 410 if they have changed. | Keeping old weights for pinned readers, who would go on seeing a withdrawn run. |
| Is a withdrawn run's rate missing? | Yes: its event can still happen. So is that of a row beyond `runs.count`. | Dropping it, which lowers every level without a sign. |
| May a column of `design.table` change? | If it has been only weights, [as far as Quorra can tell](#a-solver-that-opens-the-table). | Refusing, which would fix the weights of most studies. Templates and `run.parameters` lack such a column. |
| What might wet a cell that no run has? | For the confidence interval, a run as heavy as the heaviest, though that can leave hilltops without an upper limit. | The lightest, which [held the truth in 52% of cells](bugs/weighted-intervals-are-too-narrow.md). |

A series' weights are added up in ordered buckets, and only the bucket with the answer is sorted. Confidence limits sort the whole series.

## What it costs

One run of `scripts/bench hazard --cells 400000 --runs 1000`, with 4.3% of the values wet and three reads of each kind. The machine's load was over 100, on 32 cores.

| | Unweighted: five percentiles, or a cell's values | Five return levels, or a cell's curve |
|---|---|---|
| The ranks' ns a wet value, cached | 14.7 to 16.7 | 16.9 to 18.1 |
| The same, uncached | 30 to 33 | 33 to 45 |
| The whole map, cached, ms | 115 to 132 | 128 to 138 |
| One cell, uncached, ms | 55 to 98 | 46 to 93 |

So weights add about a tenth, and neither kind of map met the aim of 10 ns in that run. The valley was run before weights existed, and gave NumPy's levels and percentiles in all of its 1,920 cells.

## Wrong guesses

- **That launchers ignore an edit of the weights.** Each started again at any new definition, and in a test of three runs one was still not counted two minutes later. A launcher now fetches the edit, and goes on if only the weights differ.
- **That weights of 60 bits are exact enough to ignore.** With rates over six decades, a float64 mean missed a margin of four epsilons. The margins now allow for the weights' rounding.

## What a tester who had not written it found

| Fault | Mend | Not chosen |
|---|---|---|
| A withdrawn run of 10⁶ left the shares of the variance at 0, and stayed in tolerances and convergence. | A rank makes the sums again from the kept values, a window at a time. The sampled series drop the run. | NaN for the shares. |
| A sorted table passed if its ids had another name, were pandas' index, or had been rounded, or if it had none. | Unless its rows name their runs, each column is compared with the design's, the former table's and the rows' numbers. | Refusing every permutation of the weights, which forbids moving a failed run's rate. |
| `{rate:.3f}`, a template or `run.parameters` gave a solver a column that could then be edited. | Any placeholder in the study file fixes the column. Otherwise the solver does not get it. | Reading the templates at each edit, when they may be gone. |
| `quorra export` silently ignored an edited table, and `quorra reweight` refused a stopped study. | The one says so, and the other starts it. | Exporting with a file that the ledger has not judged. |

Nothing was wrong after twelve edits during exports, two edits at a failover to a paused coordinator, a restore or an extension. A third of the simulation's reads of kept fields now have uneven weights.

## A solver that opens the table

Such a solver can read a column of weights, whose edit then passes for reweighting. Each remedy broke solvers that only pass over the column, so an attempt gets the table as it was saved.

| Option | Verdict |
|---|---|
| Allow the edit only with evidence that no attempt had the column | Built, and taken out. It refused to correct a rate for every solver that Quorra did not start or that looks up its own row, and on any host without a launcher's notes. |
| Blank the column, or drop it | By argument: `awk` would read zeros, or the next column, and count. |
| `-NaN` | Built, and taken out. `strtod`, NumPy and pandas read it, and a result that used it was refused. But [C++'s `>>` stopped there](bugs/a-stream-stops-at-a-column-of-weights.md), and a wrong value counted. |
| A huge or negative number | By argument: `>>` reads it, but it fails a solver that checks its table, and one that uses the rate counts with a wrong value even if nobody edits it. |
| Make the column a part of the model | By argument: correcting a rate would need `--same-model`, and cost every checkpoint. |

So one case stays wrong, and no rule can mend it alone. Take a solver that sends the rate 0.5 from its row, and one that reads the same row and computes 0.5 from its inflow. They make the same calls and leave
the same files. The edit must be refused for the first, and the guide promises it to the second. Only other bytes in the column could tell them apart, and for any such bytes some sound reader fails.
A solver that needs a rate is safe if `weights.table` names a copy of the table, since the column of `design.table` is then fixed.

## Which side is the hazard

A level was at first always the highest value that is reached once in T years. For an arrival time that is "never" wherever any frequent event stays dry, so a GIS showed a
100-year map on which the flood plain was safe. Rates and hazard curves ran the same way.

| Option | Verdict, by argument |
|---|---|
| Say so, and point to the low percentiles | The first choice. The map still misled, and a percentile is normalised, so it has no return period. |
| Give such fields no levels | Safe, but how soon the 100-year flood comes is what an evacuation plan needs. |
| A key for the side | One more way to get it wrong. An `expression` can negate any other field. |
| **Add the rates up from below** for `arrival_time`, `time_of_peak` and `lowest` | Chosen. A rank knows the field's kind, so no message changed. |

Missing runs can only make such a level earlier, so it has `_level_lower`. It has no `_level_upper`, which would equal the level and seem to say that nothing is missing.
Percentiles and exceedances are as in any field. In a GIS "no data" is never, so a bound of minus infinity stays as it is.

The tester who found that also found that a level which the counted rates do not reach gave an empty outline, as if nothing flooded. That export is now refused, and one for a GIS warns of a missing rate.
A column called `weight` without `[weights]` gets a warning. All else agreed with NumPy in a study with three scenarios, two sets of rates, a failed and a withdrawn run, continued runs of
different lengths and nine kept fields: in Python, 4,128 GeoTIFF bands, outlines, XDMF and CSV. So did the runs' values in 20 ANUGA runs that were fed from `.sww` files.

## What is left

- A solver can read a rate from either table, whose edit then passes for reweighting.
- The gauges' CSV has weighted percentiles, but no levels.
- Each set of weights is a pass over the values, and confidence planes take up to three more.
