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
