# A counted attempt's tree is handed on

## The problem

[Each attempt has a tree](work-directories.md) with the shape of the machine's own, and a dead end for every name in the folders above the project. The launcher made that tree for each attempt, on the loop that watches the jobs. `finish` then turned each dead end into an empty folder, and the collector removed them all.
A run with no inputs cost about 320 changes of the file system, and 6,550 if a folder above had 3,000 old logs. On a file system that takes 5 ms for a change, as a busy Lustre or NFS does, a study that should do 25 runs a second did 1.4.

## The options

The first four were weighed by argument.

| Option | Verdict |
|---|---|
| One mirror of the folders above for each model, with all the work directories in it | `..` is physical, so the runs would share it. One run's `../scratch` would be another's input, a use of a dead end could not be laid to a run, and two runs' results in `../out` would replace each other. |
| The tree on the job's own node | A job's other nodes could not see it. A solver that writes gigabytes would fill `/tmp`, and a lost node would take a counted run's results along. |
| No dead ends in a crowded folder | A lookup that fails leaves no trace, so a run could count without an input. |
| Make each tree as before, but in threads | It hides the wait from the loop, but the file server still gets 320 changes for each run. |
| **A private tree for each attempt, handed on to a later one** | Chosen. What a run is given does not change. A tree is made about once for each run that goes at once. |

## The design

**A tree is mended by difference.** The plan becomes a sorted list of pieces, its *shape*. The launcher remembers a stamp of each piece that it has made: the inode, the mode, and for a file its size, links and both times. When a run has counted, whatever has no stamp, or another, is a *stray*.
The strays move to where the collector always found them: `runs/RUN/ATTEMPT`, or a skeleton at the tree's old place. So the collector still decides alone what is a result. The rest is brought to the next attempt's shape, which also takes in what the user has added or removed meanwhile.
A tree is renamed to `.used-RUN-ATTEMPT` before it is emptied. If the launcher is killed then, the next moves everything out of it, and collects as before.

Only a launcher's own counted attempts are handed on. A failed one may have processes on a lost node. So may one whose files were held back. On tmpfs no copy is kept, because a write through `mmap` changes no time there.

**One link opens all the dead ends.** After `finish` a run may write results in a place that nothing names. Each dead end now leads through one link of its tree's, the *door*. That is missing, or leads to the attempt's tripwires. `finish` points it to a folder that has an empty folder for each place outside the project.
What a run writes there takes its dead end's place before the collection. Dead ends in the project, and small files that a script is likely to read, are still replaced one by one. So are all, if strangers could exchange the study's directory, since the door has an absolute path.

**Trees are mended, and made ahead, in 16 threads.** If a new tree has taken over 0.1 s, the launcher starts only as many runs as there are trees ready, and has more made meanwhile. The loop itself only renames a tree, and writes what is that attempt's own.

**A client of NFS remembers names.** It believes what it has seen in a folder until it notices that the folder's times have changed, which may take a minute. A node that ran the last attempt might then open that run's template.
So the launcher touches each folder on the way to one that has changed. The node must look up the top's new name, and from there it finds a change at each level. That costs a change for each level, and is not done on Lustre, GPFS, Ceph or FUSE. On FUSE, trees are handed on only under the local scheduler.
This follows from how Linux's client works, and [a trial on a real NFS](../docs/evidence/swarm.md#on-a-real-nfs) bore it out. It fails if the launcher's own machine has [a second cache of an NFSv4 export](bugs/a-second-mount-keeps-the-last-runs-files.md), so no tree is handed on there.

**Far folders have a short name.** A work directory's path had the project's twice: 67 characters became 159, and Fortran solvers failed. Folders above the project are now called `_`, from the top down, until the path is at most 40 characters longer than by hand. Each true name is a link to its `_`.
To cut the tree off above the project was rejected, since `../../..` would then lead into the launcher's own folder. A script may take a setting from the name of a folder above, so a name that it spells stays, and so do the nearest two if it asks where it is.

## What each change gained

A study of 20,000 runs with no inputs had its directory on bindfs, which delayed each `mkdir`, `rmdir`, `unlink`, `rename`, `symlink`, `link`, `utimensat` and `fsync` by 5 ms, and counted them. The creation of a file was neither delayed nor counted: a run creates four, with its log.
A hundred runs of 4 s went at once, so 25 a second was the most. Each row is one trial of 15 s, on four cores of a machine whose load was 55 to 140, so trust the counts more than the rates.

| Version | Runs a second | Changes for each run |
|---|---|---|
| Before, as measured earlier | 1.4 | about 320 |
| Trees handed on, with the door and the threads, below a busy `/tmp` | 5.7 and 7.3 | 54 and 39 |
| One look through a tree for each run in place of four, and a quiet `/tmp` | 17.5 | 18 |
| [No folder left](what-a-run-leaves.md) for a run that has only a log, which is gathered straight from the tree | 21.8 | 13 |

The three parts of the second row were not measured apart. Nor were the two of the third.

## What a tester who had not written it found

Each run of a study compared its files with the first run's, and then did one of eleven things to them: it changed modes, put a time back after a write, swapped two files, wrote through `mmap`, replaced a folder by a link, and so on. See `tests/system/test_handed_on_trees.py`.
Three kinds of thing [reached a later run](bugs/a-process-follows-its-tree-to-the-next-run.md).

| What reached it | The rule now |
|---|---|
| The writes of a process that a run had left in a session of its own, with none of the job's variables. It had a folder of the tree as its current one, or an input open. So did those of a shell that the user had left there. | A returned tree waits until the launcher has gone through `/proc`. If any process is in it, it is removed. |
| The same, from a process that the launcher cannot see, as on another node. | A job's watcher adopts the job's orphans. If any is left when the command ends, the tree is not handed on. |
| An extended attribute of a folder, which is also where an access list is kept. | A folder's stamp has a digest of those, which is compared whenever its times have moved. |

One search serves all the trees that are waiting, and the launcher then rests nine times as long as it took, unless it has no tree to give. In one trial of `bench/swarm.py` with 2,000 runs, 100 at once, on a busy machine with about 1,100 processes, the threads that search and mend trees took 4.4% of the study's CPU time.
To give each attempt new folders, and move the files over, would need no search. But it costs a change for each file, and an open file would still follow.

A shell that the user leaves in a work directory on a login node is seen by neither, and the guide says so.

## What it costs

- After `finish`, a place that no script spells is a link to an empty folder, and no longer a folder. `shutil.rmtree` refuses it, and `pwd -P` there gives another path. Links lead back from its parent, so `../out/../project` still works.
- A study with about as many runs as go at once gains only the threads.
- Each entry that comes or goes in a folder above costs each tree a change or more. With a busy `/tmp` above the project, that was more than all the rest.
- The unnamed files beside the study file still cost each attempt a few changes each.
- The code grew by about 700 lines. The aim had been less code, but no part of the plan or of the collector became needless.

## Wrong guesses

- That every stray had to move. The copies that `finish` makes of unnamed files went to `runs/` with all their folders, only to be deleted, and a disk of 3,000 inodes filled. Those that are unchanged now stay for the mending.
- That the launcher could look through a spare tree again just before each use. Each piece was then examined four times for each run, and on FUSE those looks took more time than the changes. Now the look that finds the strays also serves the mending, and a spare is looked through again only if it has waited 10 s, or its top has been listed.
- That the attempts which bindfs lost to "`du` or a backup" were peculiar to its caches. It takes a request to set only the time of access to mean the present, so every dead end looked used.
