# How `quorra feed` knows that a step is whole

**The problem.** A solver that only writes files never says that it has finished one. A step that is read too early must not count, because
a run cannot be taken out of the maps again. Nor can the readers be left to notice: given a legacy file that is cut short, VTK only warns, and
returns an array of full length. A text file that is cut inside its last number looks whole to any reader.

| Rule | Why not, or why |
|---|---|
| The file has not changed for some seconds | A solver that is swapped out, or waits for a shared disk, is quiet for any length of time. |
| inotify says that it was closed | It hears nothing from other machines, and many solvers open and close one file several times. |
| The reader accepts it | See above. |
| The solver writes a marker file | It is exact, but the solvers in question cannot be changed. |
| **The solver has begun the next file, or has exited with 0** | Chosen. It needs no clock, and works on any file system. It costs one step's delay, and one more step on the disk. |

The first four were rejected by argument, and not built. The chosen rule is still a guess about the solver, so three checks stand behind it.
No local process may have the file open for writing, since a solver may open the next file before it flushes the last. Every piece of the next
parallel file must exist, since each rank goes at its own pace. And before the run is finished, every file that was read must have the size and
time that it had then, or must [still be empty](feed-deletion.md). A wrong guess therefore refuses a run.

An HDF5 file, and so a NetCDF-4 one, is not consistent while it is being written, so it waits for the exit. SELAFIN is only appended to, so
the same rule is applied to its frames, which are read again at the end.

## When to attach

Attaching at the start would have needed a new message, to stop the leader's step timer. It would also have left the mesh unchecked, since the
centres are given at attach, and a wrong order of cells is the likeliest mistake with files. So the feed attaches with its first step, and leaves a
mark in its work directory that lifts the launcher's limit on the time to attach. The protocol did not change. The price is that a solver that hangs before its
first output needs [a limit of the feed's own](bugs/fed-solver-that-hangs-early-is-never-ended.md).

## The readers

VTK, netCDF4 and h5py read their own formats. They are large, so the feed is Python, and the `quorra` program links none of them for it.

XDMF was first read with VTK's XDMF 2 reader, which takes more kinds of grid than meshio. On a time series that meshio had written, it returned a
second block for the bare mesh, which carried the first step's values at every time. Its XDMF 3 reader aborted the process when given a relative
path. So meshio read XDMF, until we found that it [drops an array's attributes](bugs/hdf5-fill-values-and-packing-are-ignored.md) and ignores
its byte order. The feed now reads the XML itself.

SELAFIN has a reader of its own, of 100 lines, because it must stop cleanly at any byte of a growing file. It is tested on a file that GDAL wrote.

## Many small files

For each file, the feed searched `/proc` for a process that was writing it. With some 600 processes on the machine, that took 70 of 84 s for 2,000 files, under a profiler.
One search now serves all the files whose successors had been seen before it. Only a step with pieces, while its solver runs, still gets its own.

These are the seconds for one whole `quorra feed`, three times each, 0.4.0 and the new build in turn. The machine's 32 cores had a load of 30 to 47, and the old times follow the number of
files that its processes had open. The new build also has the new checks of meshes, order and ownership. With a command, the solver was `cp`, and `--delete` was given.

| Files | Fed | 0.4.0 | Now | `--preview` |
|---|---|---|---|---|
| 2,000 NetCDF, of 400 cells | afterwards | 79, 55, 186 | 5.2, 7.3, 8.8 | 5.9, 7.8, 6.1 |
| | with a command | 42, 101, 84 | 6.7, 8.5, 5.8 | |
| 2,000 `.vtu`, of 400 cells | afterwards | 75, 49, 69 | 5.1, 5.4, 6.2 | 4.8, 5.8, 4.6 |
| | with a command | 40, 88, 215 | 4.8, 7.5, 6.0 | |
| 4 NetCDF, of 2,000,000 cells | afterwards | 1.7, 1.6, 2.0 | 1.3, 1.8, 1.2 | 1.0, 0.9, 0.8 |
| | with a command | 1.8, 1.9, 1.3 | 1.4, 1.5, 1.3 | |
| 4 `.vtu`, of 500,000 cells | afterwards | 3.2, 3.5, 4.0 | 3.4, 3.5, 3.4 | 3.6, 3.0, 2.9 |
| | with a command | 3.4, 3.6, 3.4 | 3.6, 3.2, 2.7 | |

The gain on small files will be less on a quiet machine, which was not measured. What is left, about 3 ms a file, is mostly opening it and reading its coordinates and times.

## What no check can tell

Each of these faults leaves the very bytes that some sound solver writes, so to refuse them would be to refuse that solver.

| The fault | The sound solver |
|---|---|
| An HDF5 array with no times keeps the zeros with which it was laid out, and the solver exits with 0 | Writes only where it is wet. |
| The files count time from another moment than the study | Replays a storm under that storm's own dates. |
| The files' times have no units, and their intervals are too long by one factor in every run | Counts in another unit. |
| Runs write at different intervals, in a study with no times | Is steady or adaptive. Such maps are by step, and claim no time. |
| Files with no times have misleading names, and were copied in the order of those | Wrote them in that order. |
| A solver copies its output from a path that runs share | Copies it from a scratch folder of its own. |
| Particles are renumbered as they move | Mixes its particles. `--ids` settles it. |

## What it deletes, and how long it waits

`--delete` also removes a `.pvtu`'s pieces, an XDMF file's arrays and the steps that
`STEPS` leaves out, but not the solver's inputs. Without a command, it waits until the run counts, and takes only files below the current folder all of whose steps were sent.

| How long the feed waits | |
|---|---|
| For the first step | `step_timeout` for each of the study's steps, and two more, or 30 s if that is longer. `--start-timeout SECONDS` sets another limit, and 0 none. The report counts this under starting the solvers. |
| Between steps | `step_timeout`. A field with one step, or with fewer than another (up to 256 MiB), is held back until the other output begins, so that it does not start this clock. |
| For a process that the solver leaves behind | 30 s to close its files, or `step_timeout` if that is less. With `@last` or an early end, half that long for it to end; if it goes on computing or writing, the run is refused. |
