# Scenarios

**The problem.** Engineers compare designs. Separate studies, or several designs in one attempt, left the pairing and the subtraction to their scripts.

## Summaries

These were compared by reading the code, and only the last was built.

| Option | |
|---|---|
| A field for each scenario | A run would reach only some slabs, but the ranks and their files count on each slab having the whole manifest. |
| Kept values only | A field with many steps would then have to store its runs. |
| **A state for each scenario, inside each slab's** | The ledger, staging, store and solver's library do not change. Each state has the bits of a study by itself, so no guarantee needs a new proof. |

The leader's cap on an epoch counts each scenario's runs, since any one of them may reach its round.

## Choices that keep maps from being mixed up

- **`runs.count` counts all the runs,** as ids, the status and `quorra extend` do. A count that is no multiple of the scenarios is refused, and one that equals the table's rows is warned of.
- **Scenarios are in the file's order,** although fields are sorted. Whoever works out `run % S` in a script will count down the file.
- **No route has a default scenario.** An older script would show the first as if it were the study.
- **The table's rows are repeated as it is read,** so all that checks or stores them still sees one for each run.
- **A column pairs rows by their order.** `compare_with` is refused if any column has the baseline's values in another order. Events that differ outright cannot be told from a design that changes them.
- **A draw's runs are launched together.** Shuffled singly, half of the runs would make only a quarter of the pairs.

## The paired change

A read of a kept field gives the other scenarios no weight, and may name each run's partner. The rank subtracts only where one of the two is wet. The baseline is a parameter of the request, so nothing stored depends on it.

## What it costs

800 runs of 200,000 cells, a tenth of them wet, with `error = 2` and a kept peak, were sent by six Python threads to two ranks on a busy machine. The two studies alternated. The third with four
scenarios was cut off by a time limit. Maps are of five percentiles, read in Python. The changes matched NumPy's exactly in every seventh cell, and the plan's `kept_disk` of 78 MB sufficed.

| | No scenarios | Four |
|---|---|---|
| Sending, s | 14.3, 15.3, 12.5 | 14.0, 12.7 |
| A summary's map, ms | 72, 42, 54 | 49, 45 |
| A kept field's, ms | 276, 2,975, 209 | 161, 265 |
| Its change, read next, ms | | 93, 102 |
| Export, s | 0.59, 1.91, 0.28 | 0.75, 0.71 |
| A rank's peak memory, MB | 136 to 141 | 176 to 184 |
| The plan's most, which took every cell of the summary to be wet | 669 | 891 |

## What a tester who had not written it found

| Fault | Mend |
|---|---|
| Where a column gave each scenario other inflows, shares of 50% and 50% were mapped as 98% and 2%, with a warning that blamed slow runs. Quantiles were of the whole table. | A row is ranked, and a scenario regressed, within its own rows. |
| A request's `compare_with` paired rows that the study file's would have refused. | Both use one check. |
| With one event dropped and another added, every later row had the wrong partner. | A column that shares most of the baseline's values must match it, unless a column of ids does. |
| With `compare_with`, the sensitivity of the field itself was given as that of its change. | It is refused. |
| A gauge's row in a CSV file said 42 runs for a scenario that had none. | It counts its scenario's. |

The ANUGA levee study, with 100 draws and rates over five decades, matched NumPy in all 1,920 cells: five percentiles and two levels, of each design and of the change. So did the rates and means of scenarios
with 40 and 3 runs. Reordered, renamed and swapped scenarios were refused. `stop_at`, a restore, and an extension with 256 scenarios gave no fault.

## What is left

- Python asks for each scenario's map by itself. On a busy machine, loading all of a live study with 256 took 111 s, and exporting it 4 s.
- A map of one scenario reads the kept values of all.
