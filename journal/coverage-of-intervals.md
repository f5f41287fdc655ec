# How often the intervals of weighted events hold

A model's test of 0.6.0 found that with strata and `--where`, a return level's 95% interval held in 53% of trials. So every option was measured, and two more faults showed.

## The measurement

`WeightedIntervals` in `estimator_test` draws 400 studies of 1,000 events for each case, so a figure is uncertain by about 1 point. A cell's value is the event's size plus noise, by five laws: no noise, a little, as much as the size, a lognormal factor, and Student's t with 3 degrees of freedom.
Plain sampling is tried at 30 years. Strata are tried with 10 at 30 years, and with 5 and 50 at 10,000 years. Each figure is the **least** coverage among those cases, in percent, in 0.6.0 → now. The percentile is the 90th, and its interval has not changed.

| What happens to the runs | Level, plain | Level, strata | Percentile, plain | Percentile, strata |
|---|---|---|---|---|
| Nothing | 94 → 94 | 68 → 95 | 94 | 99 |
| `--where` chooses 30% at random | 94 → 94 | 71 → 98 | 94 | 99 |
| `--where` chooses 5% at random | 93 → 93 | 92 → 98 | 95 | 100 |
| `--where` chooses the large events | 94 → 94 | 88 → 97 | 94 | 100 |
| A tenth fail at random | 100 → 100 | 100 → 100 | 100 | 100 |
| The runs above the level fail | 81 → 98 | 66 → 95 | 98 | 99 |
| The runs just below the level fail | 97 → 97 | 60 → 97 | 98 | 100 |

Where runs fail, nearly all the levels' intervals have no upper end, so those rows test the lower end, and that no limit is given too soon.
The 93s and 94s are chance: with 6,000 trials of two of the laws, plain sampling gave 95.2% to 97.8% in the first four rows.

Scenarios were measured through real servers, in `tests/system/test_coverage.py`, with 3,000 cells as the trials. With 120 events in 6 strata, and two scenarios of which one lacks 4 runs, the levels at 10 and 100 years were held in 100% of the cells, and all had an upper limit.

## What was wrong

**A condition** took the other runs out of their strata. If 15 of 50 met it, and all 15 passed a level, the variance was 0. Now they stay, as events that pass no level, so `where="u < 0.3"` gives the interval of `depth * (u < 0.3)`.
Dropping the strata would have been shorter, but would have left most such answers without an upper limit.

**Failed runs** had the same fault at the lower end. At the upper end, with or without strata, their rate was added as if it were known exactly, although it is a sample too. Now they are events that pass every level for the upper end, and none for the lower.

**`--annual-maxima`** used the stratum of each year's first event. No fixed number of years is drawn from that, so it now uses no strata. This was mended by argument, and not measured.

**Heavy tails.** A stratum was taken to reach twice the spread of its highest eight values beyond the highest. But at 10,000 years, outliers matter that are a hundred times rarer than any of a frequent stratum's runs.
These are the least coverage in 30 cases with Student's noise, and how often there is an upper limit at 10,000 years with 10 strata and normal noise of 0.2:

| The reach, in spreads | Least coverage | Has a limit |
|---|---|---|
| 2, as in 0.6.0 | 63.5% | 100% |
| 4 | 87.2% | 97% |
| More than 2 if the strata's first gaps are wide | 83.2% | 95% |
| A cubic tail, out to outliers as frequent as the level | 78.7% | 99% |
| **The same, out to a quarter of the level's rate** | 94.7% | 73% |
| The same, out to a tenth | 96.5% | 32% |

The runs cannot tell the two kinds of noise apart, so the interval must allow for the heavier. The rule was chosen on these cases, and the first table has one of the same laws. No interval holds for every tail: one heavier than this can still escape.

**Cost.** Rare levels of noisy cells lose their upper limit more often. With 20 strata at 10,000 years, a cell whose correlation with the input is 0.98 has one in 60% of trials, and one with 0.9 in 1%, where it was 83%. In the guide's cases, the 100-year intervals did not change.
