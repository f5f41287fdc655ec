# Reading results

## Python: our own backend, not Zarr

Zarr over HTTP would have given laziness for free, but it reads a 404, a 410, a 503 and a dead server
all as NaN, which is also our answer for an empty manifest. An xarray backend over `/v1/maps` raises
instead, and asks for exactly the slice.

Comparing its slices with NumPy's found a wrong answer in a place that we had trusted. xarray
2023.1's `explicit_indexing_adapter` turned `cell=slice(990, 5, -7)` into 140 other cells instead of
those 141. The backend now applies plain and outer indices itself.

## A stopped study

`maps.nc` may be older than the study: runs may have committed after an export. The options were:

| Option | Why not |
|---|---|
| Trust the file | Silently stale. |
| A note left at shutdown, or the witness | Neither is exact after a crash; the witness trails the ledger. |
| Read the ranks' files in place | A second copy of the takeover's rules, and a replay of the log for every slice. |
| Keep servers running behind the Dataset | It locks the directory against `quorra run` for as long as a notebook is open. |

We use the file when the ranks' marks prove it current: every voter's marks are readable, they reach
the witness, and none has a later epoch. Otherwise `quorra export` starts the servers, writes the file
afresh and stops them. So the real takeover decides what the study holds. The price is that opening a
large study that was stopped halfway writes a whole export first.

## Export

Eight threads fetch blocks of 24 MB from different stretches of the mesh, and one at a time writes.
Blocks follow shards, because that is how a rank rebuilds an epoch that has passed. Eight million
cells at one step (896 MB) took 4.7 to 4.9 s with its sync, 3.1 to 3.3 CPU-seconds and 263 MB of
memory, on a busy machine. Most of that CPU time is the kernel's. The variables are contiguous, so a
slice reads only its own bytes.

During ingest the epoch passes at once, and the ranks replay their logs. Four million series
(354 MB) at 150 to 314 runs then took 15 s; 14 s with a rank killed during it; and 28 s with the
leader frozen, of which 15 s is the client's timeout. The sampled values were right in all three.

A test that limits the file's size showed HDF5 1.10 printing its call stack and then crashing at exit,
after we had reported the error properly. Its handler at exit is now turned off.

## One mesh format

Legacy `.vtk` is the easier to parse, but OpenFOAM splits polyhedra when it writes it, so its cells
are no longer the solver's. `.vtu` keeps them, and is what `foamToVTK`, ParaView and meshio write by
default. Linking VTK for it would have outweighed the rest of the program; the reader is about 300
lines on pugixml and zlib, and is tested on files from VTK's own writer in five encodings.

## When the study ends under a dataset

A live dataset took stopped servers for a change of leader: a read waited out its 30 s, and then failed, though `maps.nc` often
held the same epoch. Now, when no coordinator is there at all, it asks `quorra status` whether any process is left. If none is, it reads the file,
provided that the study, the epoch and the manifest all match. That read took 0.08 s.

We did not have it export afresh, as opening a stopped study does. That can take minutes, only to find another epoch. Nor does it go by
silence alone, which would give up on coordinators that are being restarted; a link has nothing else to go by, and waits 3 s.

Recording failed runs in the file showed that its epoch no longer proves it current, since a run can fail without a new one.
So the proof now also compares the planned count and the failed runs with the ranks' ledger.

## The smaller rules

A dataset pins its epoch until it is closed or garbage-collected. Each shard keeps at most two old checkpoints for pins, and none if its rank is short of disk.
A rank that takes over a shard may get only its newest checkpoint. So a pin can expire early.

An export reads straight from the ranks, as Python does for more than 16 MB of a study that it opened by its directory. If they cannot be reached, both go through a coordinator.
Its file gets its name only when it is complete, and a later export removes the draft of one that was killed. With `--step`, a file has the attributes `only_step` and `time_of_FIELD`.
