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

The record is saved before any value is sent, and does not say whether a run has counted. Only the manifest does, so a kill, or a study that is restored from a backup, cannot make the two disagree.
A file's size and times spare its digest in a later import. They are compared again just before its run is finished, so a file that changes meanwhile does not count.

The cost is that each new file is read twice. A worker could take the digest as it sends, but by then the file has a row in the study's table, and a renamed file would leave a run that never counts.

## Which row is which file

Rows in the files' order would need no column. But `run_10` sorts before `run_2`, and one failed run shifts all the rest, and no later check could notice either.
So a column must name the files, or the pattern must name a column. A column of numbers is never matched by itself, since `2.nc` may be the run with two gates or the second run.

## What is taken from the files

The shape that two of the first, last and middle runs share becomes the study's, so one run that was cut short does not set the steps.
The import asks where a guess could give a wrong map: which of several arrays is meant, what NaN stands for, and whether files of one step each are runs or the steps of a run.

## Speed

Each process reads one run after another, and several go at once, since a small run spends most of its time waiting for its acknowledgment.
