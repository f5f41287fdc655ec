# Later questions about kept fields

**The problem.** In a trial with a dam breach in ANUGA, the maps were right, and the reviewer's next questions needed a new study or glue: a second gauge, a map of the wide
breaches, a damage curve, a loss for each building. The glue had to know about weights, withdrawn runs and dry marks, and read all the values into memory.

## Where the arithmetic is done

| Option | |
|---|---|
| In Python, on the dataset's `_values` | The weighted percentiles, levels, intervals, changes and dry marks would be written a second time, and no GeoTIFF or outline could be made of the result. Not built. |
| In the ranks | The data for each cell and the features would have to be sent to them, and a building can lie in two shards. A user's question could then take a server's memory. Not built. |
| **In `quorra export`, from blocks of `/v1/values`** | Chosen. The question is turned into the study that would have answered it, so each file format takes it unchanged. The statistics are the ranks' own classes. `quorra.ask` runs the export, and opens its file. |

So Python needs the study's directory, and not only its link, and the page shows no answers.

## Rounded values

A field with `absolute_error` keeps codes. Evaluating the expression at both ends of each value's bin would be wrong for a curve that turns, and for two fields that pull opposite ways. So the
formula's program is run a second time on intervals. Percentiles rise with every value, so those of the lower and upper ends bound the true one. The intervals are the bins themselves, and not the value give or
take the error, so `depth > 0` and listed thresholds stay exact. Intervals know no dry marks: where one input is dry and another is rounded, the result is exact if the rounded one plays no part, and else has no limits.

`interp` could have been written out in `min` and `max`, with no new instruction. That takes six instructions for each segment, and a curve that returns to 0 would miss it by round-off. It is one instruction, after its points.

## Cutting features

GDAL reads the layers, in Python, since [it would bring many libraries](gis-files.md) into the program. The cutting is in C++, where the mesh is. Only areas and lengths are needed, and not the pieces' outlines, so
clipping each ring to a triangle is enough, and has no special cases. A tree of boxes clips a large polygon on the way down, so that no cell meets all its points. GEOS is the tests' reference.

A section is often drawn along the cells' sides. A corner on the line counts as being to its right, in every cell alike, so the flow is counted once.

A feature's value is the worst of its cells *within each run*. The worst of the cells' percentiles is no percentile of anything.

## On a real flood

The peaks of 1,000 ANUGA runs on 240 triangles, with 300 invented footprints and a damage curve, gave the same percentiles as NumPy and GEOS, for each building and for their sum.
Kept to 1 cm, the sum's percentiles were off by 0.002 to 0.17%, and their bounds lay 0.2 to 0.9% to either side. So the bounds are some 5 to 100 times the real error.

## Speed

`scripts/bench questions` asks a running study through `quorra.ask`, or the command for the buildings, in turn with the lines of xarray and NumPy that give the same percentiles. The answers must agree.
Those lines know no weights or bounds, and take each building's middle only. Seconds, as the range of three turns on three cores that the servers shared, with a load average near 80 on 32:

| | 160 runs of 2,000 cells | xarray | 1,000 runs of 200,000 cells, kept to 1 cm | xarray |
|---|---|---|---|---|
| A condition | 0.26-0.34 | 0.11-0.18 | 1.3-1.9 | 14-16 |
| A damage curve, with data for each cell | 0.45-0.53 | 0.15-0.17 | 2.3-3.3 | 9.1-13 |
| Its total, which xarray reads in 20 parts | 0.44-0.49 | 0.68-0.80 | 1.5-2.1 | 6.4-7.0 |
| One new gauge | 0.17-0.23 | 0.13-0.17 | 0.15-0.19 | 0.12-0.14 |
| 200 or 50,000 buildings, to CSV | 0.77-0.91 | 0.14-0.20 | 2.8-3.8 | 5.5-7.7 |

On the large study the export took 190 to 270 MB, and the benchmark's own process reached 4 GB for xarray. On the small one, what is left is starting the program, and a Python for GDAL or for the data.

| Change | By itself |
|---|---|
| A gauge went through a CSV file and GDAL, which was the worst gap. `--gauge` needs neither. | 0.52-0.61 s to 0.17-0.23 |
| A pass along the rows first finds the cells that no run wets, and only the others are turned into series. | The coded total's user time went from 2.3 s to 1.6, in one try of each. |
| A feature that is the same in every run has no row of values. | With the change above, the buildings went from 3.8 s and 490 MB to 2.9 s and 270 MB. |

**The values cross from the ranks dense,** dry ones included. That costs the ranks 4.5 ns a value, or 0.9 s here, where their own map of the field takes 0.05 to 0.4 s. So a question about the whole of a national study,
in which an event wets 1% of the cells, moves a hundred times too much, and needs `--window` or `--at`. A sparse answer of `/v1/values` would mend that, and was not built.

**Two mistakes of ours.** The tests named every file by its absolute path, and so missed that the Python which reads layers starts in `/`. And a formula of one name skipped the evaluator,
so a total of a bare field added up its dry marks.
