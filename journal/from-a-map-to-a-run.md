# From a map back to a run

In a trial on a dam breach, a run in feet counted without remark. Nothing said which run had set a maximum, or which was typical, and a solver that calls
`attach` could not run outside a study.

## Which run set the maximum

| Option | Verdict |
|---|---|
| Work it out in the export, from the kept values | Not built. The page could not show it, since it would need every run's values. |
| Two statistics of the weighted reader | Chosen. Ranks and later questions share that reader, so the page, every format, conditions and features get it from one place. |
| Put both maps in every `maps.nc` | Not built. A binned field's maps come from its histograms, and these would add a pass over its kept codes to every export. |

Ties go to the lowest id, and not to the first counted, so that no map depends on the order of counting. That is also what NumPy's `argmax` gives.

## Runs that stand far from the rest

The trial data were 1,000 runs of ANUGA, on 240 cells below the dam. Each trial drew some of their peak maps, and divided one by 0.3048.

The first guess was that a run in feet is far from the median map. It is not, by any test that spares a heavy tail: real floods differ so much that a mild one in feet is an ordinary
large one. The table gives the share of 100 trials in which each score found it, with the test of gaps that is described below, at a level of 0.01.

| Score | 20 runs | 50 | 160 | False alarms on the same data |
|---|---|---|---|---|
| Distance from the median map | 0 | 0 | 0.03 | none |
| Mean depth where it is wet | 0.02 | 0.07 | 0.29 | none |
| Highest value | 0.18 | 0.43 | 0.80 | none |
| Distance to the third nearest run | 0.01 | 0.04 | 0.04 | up to 0.01 |
| That, over the run's own size | 0.01 | 0.04 | 0.04 | up to 0.26 |
| Largest standardised value of any cell | 0.01 | 0 | 0 | none |
| Distance from the runs next to it in mean rank | 0.03 | 0 | 0.06 | none |

What gives the run away is that it is deep without being wide. So the first sign is its highest value over the median of those of the five runs that wet the next more cells.
The highest value and the distance remain as further signs, for runs that wet everything, and for levels above a datum.

A fixed limit on any score would cry wolf: in a Pareto tail of index 1, the largest run is over twice the next in half of all studies. Each score is instead sorted,
and the gap below the k-th is compared with up to 20 gaps below that. In a Pareto tail of any index that ratio has a known law, and the level is 0.005 for each sign.

With the three signs, a prototype in NumPy found the run in 87% of 150 trials of 20 runs, and in all of those of 50. It found all of three such runs in 61% and 97%.
It raised no false alarm on those data. On five made-up heavy tails, among them random footprints, it raised one in up to 2% of studies. The rule was chosen on these same data.

The unit test then failed at 4.4% false alarms, with 20 runs and an index of 0.7. The mild half of the runs are all about equally far from the median, and their narrow gaps were taken for the tail's.
Distances now use only their top quarter.

## Speed

`scripts/bench single-runs` takes turns with the lines of xarray that each answer replaces, and checks that they agree. These are the ranges of three turns, in seconds,
with the servers and the client on three cores of a busy machine.

| | 100 runs of 2,000 cells | xarray | 1,000 runs of 100,000 cells | xarray |
|---|---|---|---|---|
| The map `max_run`, as a GeoTIFF | 0.10 to 0.11 | 0.23 to 0.31 | 0.19 to 0.32 | 2.4 to 5.3 |
| The nearest run | 0.14 to 0.20 | 0.39 to 0.54 | 2.0 to 2.2 | 1.3 to 2.9 |

The nearest run is no faster than xarray on the large study, though it holds only a few blocks of the values at once. It takes them as a file would, with the dry ones written out, which is a quarter of its time.
Adding up only the wet values would spare that, and was not tried. The report's survey added 0.1 and 0.9 s to two exports of that study, of 4.0 s each.

## Replay

| Option | Verdict |
|---|---|
| A variable that tells the library to send nothing | Not built. A container or an `mpirun` that passes on only the documented variables would drop it, and the run would count. |
| A special claim | Not built. The library checks its inputs in the study's own `runs/RUN/ATTEMPT`, so the replay would have to write there. |
| A study's directory of its own, with a mark | Chosen. It has another secret and no server's address, so even a library that ignored the mark could not reach the study. |

The launcher's own work directories and schedulers then serve as they are. The replay learns of unlisted inputs as a new launcher would, by starting again.
A replay compares the files with the directory's note of the model, and so needs no servers.

The replay's directory first lacked the cells' areas and positions, so no run of a study whose expressions use the mesh could be replayed. Running the manual's examples in a test found that. They are now copied too.
