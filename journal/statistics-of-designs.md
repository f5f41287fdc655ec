# Statistics that depend on how the runs were drawn

A trial as a flood engineer found five things that comparable tools have and Quorra lacked: an upper confidence limit for stratified events, total Sobol' indices,
annual maxima, discrete and beta inputs, and arrows.

## A stratified interval

With 1,000 stratified events, even the 100-year level had no upper limit. The usual interval allows for one more event as heavy as the heaviest, and a frequent stratum's events are heavier than 1/400.
No interval that is free of assumptions can do better, since a frequent stratum may hide a rare, deep flood. So the question was which strata may be ruled out, cell by cell.

The interval is still a gamma interval, but with the variance within the strata. Only the weight of the one further event changed between these rules.
Each figure is from 400 trials of 1,000 events, in 5, 20 or 50 strata (`StratifiedLevel` in `estimator_test`).

| The further event is from | Least coverage of 48 cases | What failed |
|---|---|---|
| The next heavier stratum than any that passed the level, or one whose highest value plus its whole range does | 43% | A seldom wet cell that ignores the strata had few wet events, and so showed no range. And with 5 strata, a cell that follows them exactly had a limit in only 18% of trials, because the frequent stratum's range is wide. |
| **Any stratum within four mean gaps between the events that passed, or within twice the spread of its own highest eight** | 93.5% | Cells that follow the strata loosely get no limit at 10,000 years, which is right. |

The second rule's two changes were made together, and were shaped on those cases. So it was then tried on five other laws, through real servers, with 10 strata and 500 trials each:
a heavy-tailed flood with a lognormal factor, the same over high ground, a levee with a fragility curve, a blockage in 1% of events, and added noise from Student's t with 3 degrees of freedom.
At 10, 100 and 10,000 years, 14 of the 15 cases had 95% to 100%. Student's noise at 10,000 years had **81%**: that level comes from outliers of frequent events, which the runs seldom show.
[A later measurement](coverage-of-intervals.md) led to a longer reach for such levels.

It is a key of `[weights]`, and not an option of a question, so that the page, the report and a live dataset get it too.

## Total indices

The groups are found from the table's own values, so the user declares nothing that could be wrong: a sorted table is refused, and columns that move together become one input.
Jansen's estimator agreed with SALib 1.5.2 to 3e-8, on 1,280 rows from SALib's own sampler.

| Margin | Coverage for Ishigami's three inputs, in 1,000 random designs of 64 groups |
|---|---|
| The delta method | 87.9%, 94.0%, 92.1% |
| **The delta method for the logarithm, taking the wider side** | 93.5%, 96.3%, 95.8% |

SALib's bootstrap was not tried, since it would cost a hundred passes over each cell.

For 50,000 cells and those 1,280 runs, `quorra.ask(saltelli=True)` took 1.3 to 1.6 s, with all the usual maps. The usual maps alone took 1.0 to 1.3 s.
Loading the values and using two lines of NumPy took 1.9 to 2.6 s, with no margins. Each was timed three times, in turn, on three cores of a busy machine.

## Annual maxima

Each event takes its year's worst value, and only the year's first event keeps its rate. The existing readers then give levels, rates, percentiles, bounds and paired changes with no change.
A year that lacks an event has an unknown maximum, so the whole year becomes missing, as a failed event does otherwise.
It is a question, and not a key of `[weights]`, because the ranks, the gauges and both hazard curves would each have needed the years.

## Arrows

Only medians and means are joined. The 95th percentiles of two components point north-east wherever the water goes.
XDMF has a function that joins arrays, but the arrows are stored whole, so that a reader needs no more than plain arrays.
