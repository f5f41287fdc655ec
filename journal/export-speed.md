# Exporting at the disk's speed

An export took about five times as long as writing and syncing its bytes. It did one thing at a time: the ranks judged the error of every
cell; one thread passed the maps through HDF5; the file was read back for its seal; and only then did the sync start the disk. Of 3.0 CPU-seconds for
432 MB, HDF5 took 22%, half of that in its Fletcher checksum. Blocks followed shards, so the chunks at their edges were written twice.

## What changed

- A thread starts writeback every 25 ms ([`draft.cpp`](../src/api/export/draft.cpp)).
- Blocks follow chunks, which go to `H5Dwrite_chunk` with a checksum that the compiler vectorizes. That is 3% of a smaller total, for 12%.
- Four threads read the file back for its seal, whose value is the same.
- The ranks judge the error while the file is laid out, and the verdict is written last.

For 432 MB, in turn, on a busy machine, where `dd` with a sync took from 0.36 to 1.4 s:

| | Before | With the first three | With the fourth too |
|---|---|---|---|
| NetCDF | 1.95, 1.87, 1.65 s | 1.00, 0.98, 0.94 s | |
| NetCDF, when it was busier | | 1.03, 1.26, 1.29, 1.54 s | 0.78, 0.81, 1.19, 1.21 s |
| XDMF, which has neither chunks nor a seal; once | 1.48 s | 0.68 s | |
| GeoTIFF; once | 1.40 s | 1.13 s | |
| `--gis`; once | 2.14 s | 1.86 s | |

The first three were not timed one by one.

## What did not help

- Judging the error last, while the disk catches up, as in the middle column. A fast disk has already caught up.
- `fallocate` first: 0.72-1.16 s against 0.78-1.21, which is noise.
- Blocks of 8 MB for 24, to fault in less memory: 0.80-1.76 s.

## What is left

**The bar of 1.5 times is missed on a fast disk.** `scripts/bench export --replicas 1 --turns 5` gave 1.3 when the disk did 280 MB/s, on a very busy machine.
Before the fourth change it gave 2.1 at 1.2 GB/s, from which we estimate that the bar holds up to about 800 MB/s.

One thread writes, at about 1 GB/s, and 60% of its time is in `pwrite`,
of 16,388 unaligned bytes each. An HDF5 file driver that joins those and writes them on another thread is the next step. The first block also
takes 0.25 s to arrive, since each of eight fetchers makes its own connections. GeoTIFF and `--gis` have since [got larger writes](waits.md#rasters).

## What a second reader found

A tester who had not written it compared 30 exports of three studies, in every format, with 0.4.0's. The maps had the same bits (for GeoTIFF, the same bytes or
GDAL's checksums), except the last bit of a kept field's bounds on exceedance, whose maps now come from its values. The disk was then filled, or Ctrl-C pressed, at four points in each format.
Two older faults came to light. A disk that was full at the first write was reported as "Permission denied", which is NetCDF's word for any failure to create a file.
And XDMF replaced its arrays before it wrote their description, so a failure there destroyed the earlier export, while saying that no file had changed.
