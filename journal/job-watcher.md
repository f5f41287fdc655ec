# A watcher around each job

## The problem

Two wrong answers had one cause: the library learns of a job's doings too late, and the launcher is on another machine.

- Where the file system does not record that a link was followed, [dead ends](work-directories.md#dead-ends) went unnoticed. So there were none, and runs [shared large places](bugs/a-place-that-no-script-names-is-shared.md).
- A solver that [caught a signal as it started](bugs/a-signal-before-attach-makes-a-short-run.md) counted as a short run.

## The design

The launcher starts the command under `quorra --watch-job` if there are dead ends, unless the scheduler is local and the file system records their use.
A local job also has one if it searches, shares an input, or has a folder for results. The launcher's own mount says nothing of a compute node's.

**Tripwires.** Each dead end leads through a second link, in a private folder of `/dev/shm`, which the watcher lays before the command starts. `finish`, and the watcher when the command ends, copy the fact of a use to the first link
by setting its time of access outright, which `noatime` allows. From there on nothing is new. The listing of a folder is heard by [dnotify or inotify](#a-full-node). The watchers of a node share the tripwires under `flock`, and the last
removes them, with any that a killed watcher left. If the first rank finds neither tripwires nor a file system that records, its run is refused. The copying budget and the links to originals are gone.

| Option | Verdict, by argument |
|---|---|
| Have the kernel refuse writes | Landlock and namespaces are missing on many clusters, and a script without `set -e` goes on with the old values. |
| Ask the user | Nearly every study on NFS has a large folder within three levels, so all would be asked, and would learn to say yes. |
| Lay the links from the batch script, and `exec` | Most scripts die of a missing input, and never reach `finish`. Nothing would be left to tell the launcher. |
| A shell as the parent | It passes on no signal while it waits, and its background commands ignore SIGINT. |
| **A process of ours as the parent** | Chosen. `quorra` must now run on the compute nodes. |

**Signals.** The watcher blocks them all. It leaves a mark for the feed when one means stop. [Linked solvers' short runs no longer depend on signals](runs-of-any-length.md#no-signal-is-watched).
A signal for the watcher alone, as from `--signal=B:USR1`, must be passed on. One for the whole job must not be, since a second makes `mpirun` kill its ranks. A second process tells them apart: it passes on
what it does not get itself within 0.2 s.

Starting `true` took 63 ms under the watcher, and 4 ms without (medians of 30 alternating pairs, at a load of 130 on 32 cores; the worst were 347 and 20 ms).

## What a watcher costs

One unnamed file beside the study file gives each local job a watcher, and that at least halved the rate of very short runs. There were two causes.

- **The watcher was the whole `quorra` program,** with its 59 shared libraries. Starting `true` under it took 16.6 ms of CPU, most of it in the loader and the kernel. `quorra-watcher` is the same code, linked as the solver's library is, and takes 2.3 ms (means of 30).
  `quorra --watch-job` stays for a lone copy of `quorra`. A bundle's script still loads `quorra` once, to choose a C library.
- **Each watcher went through `/proc`** to look for [visitors](looks.md#a-visit-has-an-end), since the run's own `finish` comes by the user's link. On a crowded machine that took more than all the rest. The search now waits half a second, so a job that then ends makes none.

`bench/swarm.py` ran on three cores, with 200 runs allowed at once, at a load of 50 to 90.

| Study | Runs a second |
|---|---|
| An unnamed file, the small program and the early search; once, under `perf`, with 2,000 runs of a million rows | 25 |
| The same with the late search | 71 |
| An unnamed file, the whole program and the late search; 1,000 runs of 2,000 rows, alternately with the next two | 55, 52, 57 |
| The same with the small program | 78, 82, 89 |
| No unnamed file | 95, 104, 117 |

## A full node

Each watcher took an inotify instance, of which a user has 128 on a node. Packed ranks each have a watcher, so a large node ran out, and its runs failed at `finish`. These were weighed by argument.

| Option | Verdict |
|---|---|
| One instance for each job on a node | Single-core jobs still run out. |
| One instance for the node, handed from watcher to watcher | Any watcher may read another job's event, and be killed before it has recorded it. Watches of killed jobs are never removed. |
| fanotify | It has the same limit, and needs Linux 5.13 for an ordinary user. |
| Do without, unless a script seems to search | A wildcard in a crowded folder would go unseen. |
| **dnotify** | Chosen. It has no limit but descriptors. |

dnotify also reports a read of a folder's entry as a listing. A canary is empty, so it is watched exactly, and most jobs on a cluster need no instance at all.
So is any folder of a local job whose file system keeps times of access, since that time tells a listing from a read. Any other folder has inotify while there is an instance, and then dnotify, which errs only by repeating an attempt or asking for a name. An edited file still needs inotify. A queue that overflows now counts as a listing, where it used to be ignored.

## What a tester who had not written it found

An `LD_LIBRARY_PATH` in `runs.environment`, with a solver's own `libstdc++`, kept the watcher from loading, so every run failed. The watcher now has the launcher's value, and gives the command the study's. So too for `LD_PRELOAD`.
Nothing was wrong with open or closed input, a missing program, a crash, a stopped command, a background child or `OMP_PROC_BIND`.

## What remains

No NFS or Lustre was tried, only `noatime` mounts. In none of these cases is anything shared.

- [A use that leaves no trace](work-directories.md#uses-that-leave-no-trace).
- A step that is killed outright, as by `MPI_Abort`, records nothing. On another machine than the launcher's, that costs its run an attempt, and only the likely places are then given.
- On a node without a watcher, a stranger who has read the folder's name on another node could make it. That would feed only a run which uses a place that nothing names.

## Where the mirror lies

As `runs/RUN/.mirror-ATTEMPT` it broke programs that take `runs/*/*` for the attempts, since Python's `Path.glob` lists hidden names. Any folder in `runs/` would. So it is `launcher/scripts/RUN-ATTEMPT`.
If `runs` or `launcher` is a link, it stays beside the work directory: stand-ins are hard links, and a guarded job reaches its script by a relative path.
A container that has only the work directory did not see a script in 0.4.0 either, unless that was a template, which still works. One that had the study file's folder now needs the study's directory.
