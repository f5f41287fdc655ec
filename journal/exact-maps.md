# Exact maps from wet values

**The problem.** A field with `keep_values` had every value on disk, yet its maps were the estimator's. It also stored every dry value, and one cell's
values took a read of its whole shard. Hazard maps need all three mended: they weight each run by its annual rate when a map is read, on meshes that are mostly dry.

## The disk

Random reads of a 512 MB file with nothing cached, in three trials, on a busy machine's virtual disk:

| Bytes | 4 KB | 64 KB | 1 MB | 4 MB |
|---|---|---|---|---|
| Milliseconds | 0.13 to 0.22 | 0.18 to 0.29 | 1.6 to 3.2 | 6.7 to 7.4 |

So 64 KB cost little more than 4 KB, and a cell that is to take 0.2 s may have about a thousand reads.

| Layout | |
|---|---|
| Each run sparse, with its own windows | A cell takes two reads a run, which is over a second for 4,000. Not built. |
| A section for each window | Whatever chains, fetches or repairs archives takes their sections to be their runs. It would need a new kind of segment. Not built. |
| **A block of windows in one run's section, and empty sections for its other runs** | Kept. A cell takes three reads a segment. It wastes 12 bytes a run, but the store and the messages are unchanged. |

Records and archives have the same [blocks](../docs/internals/formats.md#kept-values), so archiving only joins windows. A window has 1,024 series, and not 4,096, because a map
holds one window of all the runs. No other size was measured. Old dense runs stay as they are: a scan reads each whole, for its checksum, and then treats it as a block.

## The read

The rank makes the map, so no reader changed, and the manifest's first *n* runs give any epoch's. The estimator first answers the same question, from the state of no runs unless
moments are wanted too. That checks the question and lays out the answer. `KeptScan` then gives each wet value with its run's place, and `ExactSeries` deals a
series into buckets, and selects within one. Dry runs are only a count. A full sort was not measured.

An interval is one point, unless float32 has rounded some of the field's values. It is then one float wider each way, as the estimator's are.

## What it gains and costs

`scripts/bench hazard` has a winding valley, in which 4.4% of the values are wet, on two ranks. Other work kept the machine's load at 50 to 180, on 32 cores. The first two columns are from three
alternate runs each, with three reads in each run. The last is from one run. Of the two changes, the blocks give the rows of bytes and of cells, and the exact read those of maps.

| | 0.4.0: 100,000 cells, 1,000 runs | Now | Now: a million cells, 2,000 runs |
|---|---|---|---|
| Bytes a wet value, in archives | 91, by arithmetic | 4.23 | 4.15 |
| One cell, uncached, ms | 21 to 42 | 10 to 26 | 56 to 115 |
| One cell, cached, ms | 14 to 35 | 7 to 9 | 9 to 18 |
| Five percentiles' maps, uncached, ms | 8 to 25, estimated | 41 to 99 | 760 to 930 |
| The same, cached, ms | 8 to 17, estimated | 19 to 41 | 310 to 320 |
| The ranks' ns a wet value, cached | | 18 to 22 | 9.1 to 9.8 |
| The same, uncached | | 28 to 36 | 13 to 17 |
| Median acknowledgment, ms | 80, 42, 40 | 37, 16, 29 | 71 |
| With a reader that never pauses | 92, 43, 39 | 46, 17, 36 | 116 |

Much else has changed since 0.4.0, so compare acknowledgments only down a column. Three earlier runs, at the highest load, were worse: 39 to 42, 43 to 80, and 28 to 44 ms, with cells in up to 58 ms. **So a
reader is not free on a machine with no idle core,** although reads have their own threads at a low priority. The benchmark's reader shares a Python process with its solvers, which may be part of it.

Of the ranks' time in the large map, 33% gathers the values by cell and writes the answer, 29% deals them into buckets, and 1% is checksums.

- A wet cell between dry ones takes 5 or 6 bytes. So a mesh that is numbered at random misses 4.5. No real solver's mesh was measured.
- A kept field's maps now need sound files. With one replica, a damaged archive takes its shard's maps of that field with it. Answering from the estimator would give one epoch two different maps.
- A map's memory grows with the runs, by up to 12 KB a run for each thread in float32. The plan allows for that.

**A wrong guess:** the benchmark first showed 0.3 bytes a wet value, because it took `quorra down` to archive the last runs. It now asks the archives which runs they have.

## What is left

1. **Weights** have since been [built](weights.md).
2. **A disk budget, `kept_disk`,** has [since been built](kept-disk.md).
   Scale those by the field's `wet_share`, and have `DiskSpace` count the archives against the budget. `Fetcher::downloaded` also counts dense bytes, and so overstates its progress.
3. **The estimator still runs for a kept field.** `/v1/accuracy` takes its counts of series from there, and reports no error without reading the disk.
   The page and `maps.nc` still call a compact study unguaranteed, even for a kept field.
4. **Speed.** A log of single runs costs three reads a run until it is archived, and small archives are never merged. Confidence planes scan the values twice more.
