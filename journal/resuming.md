# Resuming a stopped study

> **Superseded in part.** A rank now [renews its index while it runs](quick-start.md), and not only at a stop.

**The problem.** After `quorra down`, a study with 0.52 GB of state read 8.7 GB before its first map. Each rank checked every byte of every copy, and each primary then
read its checkpoint and log again. Shards that moved meanwhile made up the rest. The floor is the state, once.

**The design** is `Rank::close`. Nothing is lost if it is cut short.

- **Last checkpoints,** if the whole study stops: the longest logs first, and none begun after 10 s. A rank that stops alone writes none, because its links would stay open and silent meanwhile.
- **An index** (`FileIndex`) of the files with no known damage, each with its inode, size and time of change. The next start believes it for files that still match, and removes it.
  So a copy or a restored backup is followed by a check of everything, as before. So was a crash, until [the index was kept while the rank runs](quick-start.md).
- **Last checkpoints undo the staggering.** So a rank whose primaries' logs are together longer than staggered ones would be checkpoints the longest early. This needs no memory of the stop.

| Rejected unbuilt | |
|---|---|
| Read only headers at every start | After a crash, a torn record would count as a copy. |
| A mere mark of a clean stop | Files that were changed or copied badly meanwhile would count as sound. |

**The price.** The medium itself may decay under a backup's file during a stop. So a rank scrubs all that it took on trust, without a rest, and [the status waits for that](#a-copy-counts-once-it-has-been-read).
The index puts the reading off until after the first map, and does not save it.

**Measured** once, on a busy machine, by `scripts/bench resume --cells 100000`: the ranks read 1.04 times the state, no shard moved, the stop took 0.9 s and the first map 1.7 s.
The two parts were not measured apart.

## What a tester who had not written it found

| Fault | Mend |
|---|---|
| **A lost study.** One rank's files were overwritten in place, and the study was then stopped and started. It called itself fully replicated, and losing the other rank lost 15 shards of 32. The index had taken each file's version at the stop, after the damage. | An open file remembers its version from its own last sync, and looks again before it next writes. That is two `fstat`s for each sync. |
| Decay was left to a round of scrubbing that takes half an hour or more, and begins again at every start. A study that only ever ran briefly never read its later backups. | The scrub without a rest, above. |
| Last checkpoints, and the backups' fetching them all at the next start, made waste faster than shared files were emptied. With 30,000 cells, 8 steps and a stop at run 290, a rank's files reached 81 MiB, against a plan of 78. In the simulation the stop itself met a quota of the plan's size. | A stop empties files as it goes, and checkpoints that can wait do so while emptying lags: 75 MiB. Without a stop, the peak was 75 before and 74 after. Each is one run. |
| The new fuzzer at once made an index that named a shard beyond the study's. | Listed headers meet the same test as scanned ones. |

**A wrong guess:** files that grew to 121 MiB looked like a leak. But the test had asked for a map, and so had pinned its epoch.

On real processes, these did no harm: killing both ranks amid their last checkpoints, eight times, in half of which one's folder was then deleted; a full disk at the stop, and beside shared files; refused or failing writes, syncs,
creations and reads during the stop; damage to both indexes and to a shared log on each rank; a join, a drain and a restore. The simulation's "stop and resume" now calls `close`, and may crash in it.

**What is left.** No test shows that the staggering returns. Nor does one fail if checkpoints do not wait for emptying, since the simulated disk copies at no cost.

## A copy counts once it has been read

**The problem.** At first that scrub began after 10 s, and the status believed the index meanwhile. [The audit](audit.md#twins-relays-and-first-disks) let one host's files decay during a stop, waited for
`fully_replicated`, emptied another disk, and lost a shard. The `unseen` case of `test_resuming.py` does the same, and failed before the mend.

**The rule.** A rank reports such a copy as `unchecked`, a flag that leftovers had already, so no message changed. It is served from and added to. But nothing is given up on the strength of it: the study is not
`fully_replicated`, a former holder keeps its files, and so a drain does not end. `quorra up`, `run` and `export` wait for `settled`, which would have held back the first map and the first run. They now accept `checking` too.

| When the scrub begins | First map, s | Read by then, in states | Fully replicated, s |
|---|---|---|---|
| After 10 s, and the status does not wait | 1.46, 1.63, 1.23 | 1.04 | 1.58, 1.76, 1.36, untruly |
| When loading has ended, and as long again has passed | 1.54, 1.28, 1.59 | 4.1 to 4.2 | 1.69, 1.40, 1.71 |
| **When the rank has served for as long as it took to load, from 1 to 10 s** | 1.55, 1.54, 1.65 | 1.04 | 3.05, 2.95, 3.14 |

These are `scripts/bench resume --cells 100000`, with 1.2 GB of files, on a busy machine. The first two rows were run alternately, and the third afterwards. The benchmark used to wait for `fully_replicated` before it asked for
its map, and now asks as soon as `quorra up` returns.

The second row is best on this machine, whose disk reads it all during the election. We chose the third, since on a slow shared disk that reading would compete with other ranks' loads, and with the ledger's
first writes; we did not measure that. A rank with at most 16 MB reads it at once.

| Rejected unbuilt | |
|---|---|
| Count an unread copy as missing | Runs would wait for it, and it would be copied again. |
| Let no shard move until the holders that stay are checked | A start without one host would acknowledge nothing until then. |

In the simulation, a tenth of the replicated studies that end without a cold start now end with decay during a stop. The disks are examined at the first moment when the status says `fully_replicated`.
