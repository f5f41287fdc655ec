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

**The price.** If the medium itself decays under a backup's file during a stop, the study is called fully replicated until scrubbing finds it. So once a rank has served for 10 s, it scrubs all
that it took on trust, without a rest. The index puts the reading off until after the first map, and does not save it.

**Measured** once, on a busy machine, by `scripts/bench resume --cells 100000`: the ranks read 1.04 times the state, no shard moved, the stop took 0.9 s and the first map 1.7 s.
The two parts were not measured apart.

## What a tester who had not written it found

| Fault | Mend |
|---|---|
| **A lost study.** One rank's files were overwritten in place, and the study was then stopped and started. It called itself fully replicated, and losing the other rank lost 15 shards of 32. The index had taken each file's version at the stop, after the damage. | An open file remembers its version from its own last sync, and looks again before it next writes. That is two `fstat`s for each sync. |
| Decay was left to a round of scrubbing that takes half an hour or more, and begins again at every start. A study that only ever ran briefly never read its later backups. | The scrub after 10 s, above. |
| Last checkpoints, and the backups' fetching them all at the next start, made waste faster than shared files were emptied. With 30,000 cells, 8 steps and a stop at run 290, a rank's files reached 81 MiB, against a plan of 78. In the simulation the stop itself met a quota of the plan's size. | A stop empties files as it goes, and checkpoints that can wait do so while emptying lags: 75 MiB. Without a stop, the peak was 75 before and 74 after. Each is one run. |
| The new fuzzer at once made an index that named a shard beyond the study's. | Listed headers meet the same test as scanned ones. |

**A wrong guess:** files that grew to 121 MiB looked like a leak. But the test had asked for a map, and so had pinned its epoch.

On real processes, these did no harm: killing both ranks amid their last checkpoints, eight times, in half of which one's folder was then deleted; a full disk at the stop, and beside shared files; refused or failing writes, syncs,
creations and reads during the stop; damage to both indexes and to a shared log on each rank; a join, a drain and a restore. The simulation's "stop and resume" now calls `close`, and may crash in it.

**What is left.** No test shows that the staggering returns. Nor does one fail if checkpoints do not wait for emptying, since the simulated disk copies at no cost.
