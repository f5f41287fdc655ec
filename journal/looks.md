# A look at a running attempt

## The problem

A [dead end](work-directories.md#dead-ends) shows its use by its time of access, and so does a folder's listing. The user's `ls -l`, `du`, `find` or backup in a work directory moved those times too.
The run then began again, and a continued run lost its saves.

## The options

These were weighed by argument.

| Option | Verdict |
|---|---|
| Ask who looked | Times of access, inotify and dnotify do not say. fanotify tells only root. |
| Let the link lead through something that only the job has | A descriptor is closed by Python's `subprocess`. A mount namespace needs a user namespace, which many clusters forbid. |
| Take a sweep of all the links for the user's | A run that examines every entry sweeps too, and its single use hides in the user's sweep. |
| Keep the saves of a run that may have missed an input | Its results since the last save may rest on that, and the next job would get them. |
| **Discount a look only where a second sign shows that it was not the run's** | Chosen. |

## The design

The user comes by the link `runs/RUN/ATTEMPT`, and the job does not. So that link's time of access is the time of the first visit. The library comes by it too when it saves, and then resets the time.

| What has moved | It is the visitor's if |
|---|---|
| The time of a dead end | that was after the first visit, and its [tripwire](job-watcher.md) is whole. `ls -l`, `tar` and `rsync` read a link without following it, while a run that uses it must follow it. |
| The time of a folder | that was after the first visit, and the job's watcher has not heard of it. A local job's folders are not watched, since the watcher would hear the visitor too. There, no script may seem to search, nor the job have run the `find` on its `PATH`. A walk from above the tree was already judged so. |

So a local job now has tripwires, and a watcher, if its work directory has a dead end or its run may be continued. Other local jobs have nothing there to look at, and are spared that cost.
On a cluster, tripwires and listings are heard only on the job's nodes, so even a coloured `ls -l` on a login node trips nothing. No real NFS was tried.

## What is left

- To follow a dead end on the job's machine, as `ls -lL` or a coloured `ls -l` does, is the very call of a run's `os.path.exists`. That run begins again.
- So it does after a walk, if it searches, or has a feed, a container or nodes without a watcher. A feed comes by the link too, and the others may not see the tripwires.
- After a visit, a walk of the run's own goes unnoticed if it follows no link and is neither `find` nor spelt in a script. Any run that is not visited before its walk still stops the study.
