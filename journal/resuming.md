# Resuming a stopped study

**The problem.** After `quorra down`, a study with 0.52 GB of state read 8.7 GB before its first map. Each rank checked every byte of every copy, and each primary then
read its checkpoint and log again. Shards that moved meanwhile made up the rest. The floor is the state, once.

**The design** is `Rank::close`. Nothing is lost if it is cut short.

- **Last checkpoints,** if the whole study stops: the longest logs first, and none begun after 10 s. A rank that stops alone writes none, because its links would stay open and silent meanwhile.
- **An index** (`StopIndex`) of the files with no known damage, each with its inode, size and time of change. The next start believes it for files that still match, and removes it.
  So a copy, a restored backup or a crash is followed by a check of everything, as before.
- **Last checkpoints undo the staggering.** So a rank whose primaries' logs are together longer than staggered ones would be checkpoints the longest early. This needs no memory of the stop.

| Rejected unbuilt | |
|---|---|
| Read only headers at every start | After a crash, a torn record would count as a copy. |
| A mere mark of a clean stop | Files that were changed or copied badly meanwhile would count as sound. |

**The price.** If the medium itself decays under a backup's file during a stop, only scrubbing finds it, as in a running study.

**Measured** once, on a busy machine, by `scripts/bench resume --cells 100000`: the ranks read 1.04 times the state, no shard moved, the stop took 0.9 s and the first map 1.7 s.
The two parts were not measured apart.

**What is left.** The simulation's "stop and resume" does not call `close`, so the index has only unit tests and the system tests' stops. No test shows that the staggering returns.
