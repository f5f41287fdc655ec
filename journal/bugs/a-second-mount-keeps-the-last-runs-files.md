# A second mount of NFS kept the last run's files

**How it showed.** In [a trial on NFS 4.2](../../docs/evidence/swarm.md#on-a-real-nfs), the launcher and its jobs used two mounts of one machine, with separate caches. 16 of 34 attempts read the start script of the run that had had their tree before.

**Likely cause.** The job's mount holds a delegation for each file that it has read, and so never asks about it again. The server recalls none from the client that makes a change, and both mounts are one client.

**Mend.** A cache can be stale only for a tree that an earlier job has used. So the launcher hands no tree on while `/proc/fs/nfsfs/volumes` shows a second cache of that export. That list has the mounts of every mount namespace, and a cache goes when its mount does.
Any other machine reads one small file for each run, and hands on as before.

| Other ways, weighed by argument | Why not |
|---|---|
| The job checks a token of its own attempt. | Each file has its own delegation, so a fresh token says nothing of the template beside it. |
| No name is used twice. | The solver chooses its inputs' names. The tree's top already has a new one. |
| The job's watcher compares its mount with the launcher's. | A job's further nodes have no watcher, and one of them may be the launcher's machine. |

**Test.** `test_nothing_is_handed_on_where_an_export_of_nfs_has_two_caches`, in `tests/system/test_handed_on_trees.py`. It gives the launcher a list in Linux's format. The trial on a real NFS was not repeated.
