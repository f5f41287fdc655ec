# What a counted run leaves

## The problem

Each counted run left 12 inodes, though its solver wrote nothing: five in `runs/`, and a folder in `launcher/trees` for each level of the project's path. A quota of a million was spent after 83,000 runs.

## The design

Quorra's hidden notes now go when a run is collected. The folders in `launcher/trees` lead from the path that the run had to its files, so they stay only if it left any.
In a study of more than 10,000 runs, a run that leaves nothing but a small log loses its folders too. Smaller studies keep `runs/RUN/ATTEMPT/solver.log`, which programs read.

| Where the logs go | Verdict, by argument |
|---|---|
| Jobs append to one file | NFS cannot append for several machines, and lines would mix. |
| A file for each block of runs | Runs start in a random order, so every file is in use, and launchers would share them. |
| A database | It needs locks that shared file systems drop. |
| **A file for each launcher, with a zero byte after each log** | Chosen. It is the form of the lists of results, and `grep -z` reads it. |

A log is synced before its file is removed, and the run's record goes last. So the next launcher gathers it again after a kill. A reader ignores a log that has no end, and takes the latest of two.
`quorra log` reads all the gathered files, since they have no index.

## Measured

In one trial, a study of 20,000 short runs that write nothing was paused after 1,096. `runs/` and `launcher/` then held 16 inodes in all, where each run had left 12.
