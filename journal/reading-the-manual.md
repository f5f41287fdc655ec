# A model's reading of the manual

The manual had just been rewritten for release 0.6.0, and only its writers had read it. So a language model, which had
not seen the source, played a flood engineer and followed the pages. This is a model's reading. No engineer has made one.

## From a pilot to losses by building

The solver was ANUGA, unchanged, on an invented dam breach of 1,920 triangles and 16 steps, under `quorra feed`. A pilot
of 32 runs was extended to 60, and `quorra export --at` gave the losses of 25 outlines. That took a study file and a
few commands, and no code between the solver and Quorra. The figures were then worked out again from the 60 `.sww`
files, with NumPy and GDAL.

| Compared | Largest difference |
|---|---|
| 153,600 percentiles of the depth, promised to 1 cm | 0.0083 m, and all inside their intervals |
| 9,600 percentiles of the kept peak | 2.4e-7 m |
| The mean and four percentiles of each building's loss, and of the sum | 2e-16 of the figure |

## What misled

| What the reader met | The mend |
|---|---|
| The manual's own `--field` for ANUGA gave depths down to -11.6 m. ANUGA stores the bed once, and the breach lowered it. | The guide says how to store the bed at each step. The least depth was then 0. |
| NumPy's default percentile of the same peaks was up to 1.67 m from Quorra's, because it interpolates. Only the reference defined the percentile, and the guide's own example used the other definition. | The guide defines it, and the example uses it. |
| In the recommended study, a depth to 1 cm with a kept peak, `quorra plan` forecast a rank error of up to 5.2%, and said that no error had been chosen. Both spoke of the peak, which is exact. | The plan and the maps' statement mention rank errors only if a field has them. |
| The manual says that runs are "counted", but `quorra runs --state counted` was refused. | It is accepted. |
| An export advised `--resolution 2e+01`. | It advises 20. |
| No page explained the rows of the plan, the columns of the status, or the report's last tables. | Each is explained. |
| The guide said that any unlisted file stops the study, but an imported module needed no listing. | It says which files Quorra finds. |
| "You can always add runs", although there is a limit. A pilot was both something to extend, and something on a coarser mesh. | Both are qualified. |
| The examples left out that a table needs `runs.count`, and that `stop_at` must begin at 368 runs with the default percentiles. | The guide says so. |
| The report blamed 11 runs for writing a file that held the output of `quorra run`. `finish` copies unlisted files into the work directory, and a copy that later differs from its original passes for a result. | Not mended, since no map is affected. It is a known issue. |

## What was not tried

The reading covered every page for users. It did the main job of most, with four hosts on loopback addresses. It did
not try Slurm, packed runs, OpenFOAM, GPUs, relays, footprints, total indices, groups, the installers, or the live page
in a browser.
