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
| The time of a folder | that was after the first visit, and the job's watcher has not laid it to the job. In a local job, no script may seem to search either, nor the job have run the `find` on its `PATH`. A walk from above the tree is judged in the same way. |

So a local job now has tripwires, and a watcher, if its work directory has a dead end or its run may be continued. Other local jobs have nothing there to look at, and are spared that cost.
On a cluster, tripwires and listings are heard only on the job's nodes, so even a coloured `ls -l` on a login node trips nothing. No real NFS was tried.

## A visit has an end

At first a local job's folders were not watched, since its watcher would hear the visitor too. So one `tail` of a log excused every later walk, and [a run counted without its input](bugs/a-look-hides-the-runs-later-walk.md).

| Option | Verdict, by argument |
|---|---|
| Excuse no walk on the job's machine | Right, but each `du`, and each night's backup of a workstation, would take a long run back to its first step. |
| A seccomp filter that tells the watcher of the job's listings | Exact. But it turns off setuid programs, and a daemon that outlives the watcher can list no folder again. |
| A preloaded library that does so | It misses static programs, and each container prints an error about it. |
| Show visitors another folder, with links to the run's files | Nothing there would have a size, a user's `touch STOP` would reach no run, and each new file would cost a change. |
| **A walk is a visitor's only while there is one** | Chosen. |

The watcher now hears each listing, and lays it to the job unless a visitor was seen in the last three seconds. It sees one when the link or the tree's top is used, and when a process that is inside the tree, but is not the job's, has had a page fault or used time.
A shell does so with each command, while an idle shell or a `tail -f` does not. The watcher looks once a second, at two times of access and at the processes that it knows to be inside. It goes through `/proc` only when one of those has moved, and then at its next look.

A time of access moves only once a day, unless the file has changed since. So the watcher changes the link after each visit. At first it did that by putting the first visit's time back. `finish` then sometimes read a later visit for the first, and refused runs that had only been looked at. The first visit is now kept as the link's time of writing.

## What is left

- **A coloured `ls` on the job's machine repeats the run,** as `ls -lL` does. For each link it calls `readlink` and then `stat` on the target, and a run's `os.path.exists` or `Path.resolve` makes those very calls, as the same user. We looked for a path that only one of the two could follow.
  A path can depend on the caller only through `/proc/self`, and so on its root, its current folder or its descriptors. The visitor may share the first two, and Python's `subprocess` and `mpirun` close the third, so a part of the job would pass for a visitor.
  Nor will the rule of the last section do. A link has one time of access and raises no event, so `ls` hides any use that the run made since the watcher's last look. And a script that polls the runs' logs makes every run seem visited all the time. A solver's `glob` followed by `exists` would then pass for `ls` in every run, and that is how most runs use an unlisted input, whereas few walk without following. So that risk was not taken.
  A later reader went through this again, by argument, and found no sign that only one of the two gives. The failing test stays in `tests/reported/test_projects.py`.
- So it does after a walk, if it searches, or has a feed, a container or nodes without a watcher. A feed comes by the link too, and the others may not see the tripwires.
- A run's own walk within three seconds of a visitor's command goes unnoticed, if it follows no link and is neither `find` nor spelt in a script. Both raise the same event, which names no process. Any run that is not being looked at still stops the study.
