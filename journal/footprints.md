# Footprints

**The problem.** In a national flood study, an event reaches about 1% of the domain, and every run had to name and send every cell. With 32 million cells, a run whose wet values
took 0.13 MB needed 282 MB in the solver, mostly for its ids.

## What `outside` means

A run counts exactly as if it had sent the `outside` value in every cell that it did not attach. That one rule settles dry marks, derived fields, totals, weights and kept values,
and it gives the test its oracle: a second study, without the key, is sent the whole runs, and must have the same maps.

| Design | Verdict |
|---|---|
| Pad the ids and the values to the whole place | Right, but the solver still pays for the domain. Not built. |
| Work out each field's outside value when the study file is read | It depends on the run. `time_above` outside is the run's length, and `after_end` changes the value part of the way through. Not built. |
| Give each rank one more value, which stands for all the cells outside | Built. Expressions, interpolation, derived fields and saves treat it as a cell, and did not change. A total multiplies it by the number of cells outside. |

One value cannot stand for cells that differ in `cell_area` or `cell_x`. Yet the commonest totals use those, as in `where(depth > 0.1, cell_area, 0)`.
To try a few areas would miss a test such as `abs(cell_x - 500) < 10`, and to try every cell would walk the domain. So `Formula::may_vary_with` follows the program,
and finds where the other operand settles the result: a factor of 0, a condition that is known, or dry ground. If it cannot show that, the run is refused.

## The servers know nothing of it

An untouched shard is still sent a part of each slab, so the commit protocol is unchanged. The other choice was to tell the leader which shards a run touches. That would save a few bytes for each shard,
but a shard's silence would then have two meanings, and takeovers and handoffs would have to carry the list.

A sender shuffles only the present cells of its block. A binned field whose `outside` is its dry value gives just those to the encoder. Any other field is filled one shard at a time,
and all untouched shards share one sparse part. Such a part still takes five bytes for each 64 cells, so only binned fields follow the footprint entirely.

## What it gains

One Python process sent one step of a footprint of 400,000 cells, of which 20,000 were wet. The table has its CPU time and the growth of its peak memory, from before attach to after finish,
over three runs of each kind in turn. A whole run's figures include making its ids and values. The machine was busy, and there was one server rank.

| Field | Domain | Footprint: CPU | Memory | Whole run: CPU | Memory |
|---|---|---|---|---|---|
| `absolute_error` | 4 million cells | 22 to 26 ms | 9 MB | 59 to 225 ms | 78 MB |
| `absolute_error` | 40 million | 25 to 26 ms | 9 MB | 659 to 1,662 ms | 781 MB |
| `keep_values` | 4 million | 23 to 29 ms | 13 MB | 55 to 59 ms | 80 MB |
| `keep_values` | 40 million | 33 to 43 ms | 28 MB | 371 to 1,274 ms | 790 MB |

### At Watershed's size

One C++ process attached 4 million of the cells, and sent two binned fields, of which 5% was wet. Where all was wet, it needed about 10 MB more.

| | Before | After |
|---|---|---|
| Two peaks, sent as they are: CPU with 40 million cells; with 400 million | 138 to 149 ms; 270 ms | 74 to 84 ms; 83 to 87 ms |
| Their memory | 54 MB | 54 MB |
| Two peaks that the library derives from four steps, with 400 million cells: memory | 117 MB | 85 MB |

The time had followed the domain because the library listed and sorted the sampled cells of every shard, both to code it and to bound its size. It now skips a shard that has no present cell, and works the bound out.
The memory fell because a field that is only derived from is no longer copied just to add the outside value. One that is kept, or has `missing`, still is, at 8 bytes a cell.

A field that is not binned still counts its whole block against `client_memory`, so on a large domain its run asks for a disk to spill to, although it writes only its sparse parts.

## A short footprint must not pass for dry ground

The check that every cell has one owner used to catch a rank without ids, a wrong communicator and a list that was cut short. Nothing inside a footprint can replace it.

| Design | Verdict |
|---|---|
| Always require the footprint's size | A serial solver would pass the length of its ids, which proves nothing, and all would learn to do so. |
| A special id for "this rank has nothing" | It needs no new call, but says nothing of a wrong communicator. |
| Refuse on a sign of trouble, unless the size is declared | Built. The signs are a rank without cells, and a group that is smaller than its job. A declared size is always checked. |

The size is a call, and not an option of attach, since further places need it too and have no options. So the refusal comes at the first send.
A continued job with another footprint needed nothing new, because a save has always held a digest of each rank's ids.

A mesh's fingerprint is a sum over all its cells, so a footprint's centres cannot be compared with it. The study's directory therefore keeps the coordinates of such a place's cells,
as it does for an expression that uses `cell_x`. For a grid that is one row and one column. For a mesh in a file, a run that gives centres reads one whole coordinate at a time.

## The whole shape

`scripts/bench watershed` has two kept and weighted peaks on 400 million cells. Its first trial gave right answers, under faults. These were the costs that it showed, on a busy machine with 300 runs counted.

| What | Before | After | Change |
|---|---|---|---|
| The servers' CPU for a lone run, when the domain grows from 40 million cells | 1.8 times | 1.2 times | Each shard has a part in every epoch, at about 0.2 ms, and the profile of that is flat. So shards that footprints leave dry are four times as wide: 48 in place of 192. |
| `quorra up` | 26 s | 10 s at first, then 1.3 s | The grid's fingerprint was taken at every start. It is now kept while the study file's text is the same. Its sums must keep their order, so a table of signs was all that could speed it. |
| `quorra.open` | 10 s and 3.2 GB | 0.7 s and 80 MB | The ids are a range that is never written out. xarray and pandas each did so in two places. A notebook's display of the dataset still does. |
| A window of a million cells | A request for each row | 0.2 s in Python; 0.2 to 0.7 s to export | Both ask for a `box`. An export is of a study whose grid has been cut down, so no format had to learn of windows. |
| One map of all the cells, as a GeoTIFF | It fetched all 32 layers | 12.5 s | An export asks only for the maps that it writes. |
| `maps.nc` | 74 GB, by its shape | 1.2 GB, in 4 minutes | Its chunks are deflated, and one that equals the last is not deflated again. Only one thread at a time deflates and writes. |

The page needed nothing: it already drew one cell in 1,681, and opened in 0.8 s.

On an idle machine, 2,000 runs with 300 at once then took 95 s, with a rank and the leader killed. The slowest acknowledgment took 2.0 s, and a copy took 0.92 GB of memory and 5.2 GB of disk.
`blocked_share` was 0.07, because those events last 10 s and the median acknowledgment took 0.55 s. A run of 4 million cells cost its solver 51 ms and 64 MB. The whole 20,000 runs have not been tried.

We first read 100 MB for that solver. `getrusage` carries a parent's peak over `exec`, so it was the benchmark's own Python.
