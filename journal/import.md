# Importing finished runs

## The problem

In a trial with a dam breach, 500 small files that already existed took 217 s to bring in, through a launcher that started `quorra feed` for each.
The first try also failed run after run, for want of `--own-files`. xarray with dask made exact maps of them in 5 s. A solver that runs on Windows has no other way in.

## Which file is which run

The servers count each run's id once. So the import only has to give a file the same id every time, and never give it a second one.

| Option | Why not, or why |
|---|---|
| The file's place in the sorted list | One more file shifts every later id, so some runs count twice and others never. |
| Its path | A moved folder counts twice, and a changed file passes unnoticed. |
| A digest of its bytes alone | A file that was written again counts twice. Two dry runs may have the same bytes. |
| A digest of a few blocks | It is cheap, but two floods can differ only in the blocks that it skips. |
| **Its digest, its path, and its row of the table** | Chosen. Where they disagree, the file is left out with the reason, and `--as-new` is the user's answer. |

Equal bytes once made a file an old run. That lost dry runs, so [now only the very file is](bugs/an-import-guesses-which-run-a-file-is.md), and a copy is asked about.

The record is saved before any value is sent, and does not say whether a run has counted. Only the manifest does, so a kill, or a study that is restored from a backup, cannot make the two disagree.
A file's size and times spare its digest in a later import. They are compared again just before its run is finished, so a file that changes meanwhile does not count.

The cost is that each new file is read twice. A worker could take the digest as it sends, but by then the file has a row in the study's table, and a renamed file would leave a run that never counts.

## Which row is which file

Rows in the files' order would need no column. But `run_10` sorts before `run_2`, and one failed run shifts all the rest, and no later check could notice either.
So a column must name the files, or the pattern must name a column. A column of numbers is never matched by itself, since `2.nc` may be the run with two gates or the second run.

## What is taken from the files

The shape that two of the first, last and middle runs share becomes the study's, so one run that was cut short does not set the steps.
The import asks where a guess could give a wrong map: which of several arrays is meant, what NaN stands for, and whether files of one step each are runs or the steps of a run.

Another study's runs are known by that study's id and their own. If that study had imported them, they keep the digests that they had there, so a run that arrives by two ways counts once.

## Speed

The aim was to be no slower than xarray with dask on small files, and twice as fast on an ensemble that does not fit in memory.
Both ran on the same four cores of a Xeon, while the machine was busy with other work. The import's time includes starting its servers, writing `maps.nc` and stopping them.
xarray's is that of `open_mfdataset`, five `quantile`s over the runs and `to_netcdf`, with dask 2022.12. Its percentiles are exact. The import did not yet take [a digest of the values](bugs/an-import-counts-a-file-that-was-saved-again.md).

| Ensemble, in NetCDF-4 | Import, s | xarray with dask, s |
|---|---|---|
| 500 runs of 1,920 cells and 31 steps, with the default estimator; alternately | 7.3, 8.4, 8.6 | 7.7, 6.3, 8.9 |
| 2,000 runs of 25,600 cells and 20 steps, to within 1 cm: 4 GB, not cached, with 2 GiB of memory for all the processes; once | 43 | 172 |

The small files take about as long, and 8% longer by the medians. For the large ensemble, dask had a chunk for each step, and two threads so that its chunks had room; other tests shared its cores.
With chunks a quarter of that size and four threads, it had not finished after 130 s. The digests took 4 s of the import's 43.

A small run spends most of its time waiting for its handshakes and its acknowledgment, so six processes share each core. Twelve were no faster.
They are processes because the NetCDF library is not safe for threads. When one dies, the runs that were in hand are tried again one at a time, so a file that crashes its reader is named.

The first version's workers took 52 ms of CPU for each small run. Three changes together brought that to 24 ms; they were not timed apart.

- The checks of units ran about 60 regular expressions for every step. Their results are now remembered.
- Each step was read and decoded by itself. Small steps are now read together.
- Each worker loaded h5py for itself. It is now loaded before they fork.

What is left has no large part. A third of all the CPU is Python's, and about a sixth is the handshakes that each run makes with the servers.
Links that outlast a run would save those, but the solver's library has one attempt for each handle. One rank with one copy would halve them, and was not taken, since the study would then be less safe than any other.

## The feed's VTK files

`quorra feed` shares these readers. It made the cells' centres of every `.vtu` file, to see whether the mesh had moved, and that took longer than reading the file.
It now compares the points and the cells with those of the file before, and makes the centres only if they differ.

| Files | Before, s | After, s | VTK's reader alone, s |
|---|---|---|---|
| 2,000 of 2,000 cells | 8.4 | 5.4, 4.9, 5.2 | 1.7, 1.6, 1.5 |
| Five of a million cells | 5.8 | 3.3, 3.2, 3.1 | 0.6, 0.6, 0.6 |

The aim of 2.5 times the reader's time is missed. The large files still need their centres once, which takes 0.6 s, and the rest is spread over the checks and the attaching.

## What a second reading found

- With `--as-new`, a further run that had an old one's bytes, as dry runs do, was taken for the old one, and so was lost. That option now knows a file again only by its path and its times.
- Importing a copy of a folder made the record forget the first path, so a file that was then changed there counted again. An entry now keeps its former paths.
- `--from` ignored the digests of a study that had a file of its own, so the same files could count again afterwards.
- A file that was [saved again under another name](bugs/an-import-counts-a-file-that-was-saved-again.md) counted twice, and one [whose id a solver had used](bugs/an-import-takes-a-solvers-run-for-its-file.md) never did.
