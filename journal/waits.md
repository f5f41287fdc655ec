# What a user waits for

`scripts/bench waits` times about a hundred waits, each in turn with a floor. We took those that lost the most seconds. The machine was busy throughout, and
everything shared three cores. Where two builds are compared, they took turns: two rounds of two trials each. [The benchmarks](../docs/evidence/benchmarks.md#what-a-user-waits-for) have today's figures.

| Seconds | Before | After | The floor, in all those trials |
|---|---|---|---|
| `export --gis`, 2,000 steps | 12.2 to 13.6 | 1.4 to 1.8 | 0.4 to 1.4 |
| Loading a live dataset of 440 MB | 4.0 to 4.9 | 1.9 to 2.9 | 0.9 to 2.2 |
| `feed`, five large VTU files | 2.9 to 3.3 | 1.3 to 1.7 | 0.5 to 0.7 |
| `feed`, 2,000 small ones | 4.1 to 5.6 | 4.0 to 4.1 | 1.1 to 1.6 |

## Rasters

`--gis` called NetCDF for each row of each step of each map: 1.8 million calls. A raster's blocks are now whole rows, of at least 16,384 cells, and each map of a block is one call.
That size is what HDF5 writes without first reading 64 KiB around it. GeoTIFF turns the rows of a block over in memory, and writes them once for each step.
Neither widens floats to doubles and back any more, unless "never" must be hidden. These were not timed apart.

What is left is the ranks' arithmetic, which the floor does not have: 2.8 CPU-seconds for 4 million series, of which 1.2 go on the file's statement of its error.
That statement was nearly all the cost of one band, so an export with `--step` now judges only that step. One band went from 0.65 to 0.18 s with 2,000 steps, and from 0.98 to 0.34 s with a million cells.
The earlier figures are single trials.

## A live dataset

xarray's `load()` asks for a field's six variables one by one. Each cost the ranks a pass over every series, although one pass finds them all.

| Option | Why not, or why |
|---|---|
| A subclass of `Dataset` with its own `load()` | Not built. xarray compares datasets' types, and prints them. |
| Fetch every plane with the first | Not built. Whoever reads only the percentiles would wait for four times the bytes, and hold them. |
| **Read ahead from the second whole variable on** | Chosen. It takes three passes for six, and costs nothing to one who reads one variable. |

The ranks' CPU time fell from 4.4 s for 5 million series to 2.8 s for 4 million, which is less than we had hoped. The answer now goes from the pipe straight into the array that the user gets,
and `quorra read` frees its copy as it goes, so that the two do not hold it at once. We could not see a gain in time from that last change.
On this virtual machine, the same 240 MB took from 0.8 to 2.0 s, and the difference was all in the kernel.

## The feed

These are from a profiler, for five files of a million cells.

| Cause | Before | After |
|---|---|---|
| VTK found the cells' centres one by one. NumPy now averages the corners of the six kinds of cell for which that is the same. | 0.93 s | 0.20 s |
| Each file was read whole, to look at its arrays' headers. | 0.31 s | under 0.01 s |
| A mesh that stands still was compared three more times at each step. | 0.12 s | 0.06 s |

For 2,000 small files, VTK's generic reader parsed each twice, and the checks of the text took 1.1 s under the profiler, which is now 0.5. That hardly shows in the whole.
A third of the time is VTK's reading, and no other line takes over 7%. To reach 2.5 times the floor, the feed would have to skip VTK for a file whose mesh has the bytes of the last one's.

## Starting and stopping

We counted, and mended little. A `run` of 20 trivial runs makes about 640 syncs. The command itself makes about 100, one after another, before it starts the supervisor. Half of those are the roster's,
at four for each item: the file, its folder, and both again for the spare. On a busy disk each took 4 ms. Writing a start's items as one batch would save about 14 by our count, and would give up their order, so we left them.

The run also takes about 3 CPU-seconds and 300,000 system calls, with no single cause: 14% is OpenSSL, and no function has over 2% apart from the scheduler. Searches of `/proc` made about a quarter of the calls, since every process on that machine was one user's.
A stopping supervisor now searches once, and not once for each role. That was not timed by itself.

## Questions about many steps

`export --where` and `--at` asked for one shard at one step in each request: 32,000 requests for a kept field of 2,000 cells and 2,000 steps. A block now has as many steps as give it 32,768 series, or 16 MB.

**That was only half of the cause.** With that change alone, `--where` still took 18 s, and a third of its CPU time was HDF5's checksum. A shard has a sixteenth of one of the file's chunks,
so each chunk was read, checked and written sixteen times. Narrow shards now share a block, if the field has several steps. A field with one step keeps a block for each shard, or a small mesh would use one thread.

| Seconds, for 40 runs | Before | After |
|---|---|---|
| `--where`, 2,000 cells and 2,000 steps | 40.6, 42.1, 41.9 | 2.4, 2.3, 2.7 |
| `--at`, likewise | 24.7, 16.5, 19.6 | 2.2, 2.4, 2.8 |
| `--where`, 1,000 cells and 10 steps | 0.30, 0.22, 0.21 | 0.14, 0.14, 0.14 |
| `--at`, likewise | 0.82, 0.77, 0.55 | 0.52, 0.48, 0.40 |
| `--where`, a million cells and 5 steps | 2.8, 2.4, 2.3 | 2.5, 2.4, 2.4 |
| `--at`, likewise | 0.73, 0.61, 0.56 | 0.61, 0.54, 0.66 |

The two builds took turns on four cores, at a load of 30 to 41. In the first two rows they read the same running study, and their files had the same values.
A total is summed block by block, so its last bits may differ from those of earlier builds.

## What is left

- `export --at` reads every cell between points that lie close together, at every step. That is the whole of the long field, for 50 points.
- An export without `--step` judges every cell of every field, even for one map or a small window. That is why those are 10 to 20 times their floors.
- Whatever starts and stops the servers takes over a second: `import` with nothing new, `run` of a finished study, and the first opening of a stopped one.
  Such an import also writes `maps.nc` again, which made it 8 s for a million cells, in one trial.
- An installed Python package has no bytecode. Where users cannot write to it, each feed compiles it again, in 0.13 s. The benchmark lets Python keep its bytecode.
