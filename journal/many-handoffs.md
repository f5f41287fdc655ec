# Many handoffs

A keeper may hold 131,072 handoffs, where it [used to hold 4,096](saturation.md#one-of-three-servers-is-lost). Three things had been sized for the smaller number.

## Scrubbing

A keeper reread one handoff a second, so a round of 131,072 took 36 hours. A damaged one may be a run's only second copy, and is counted until it is read.

| Option | Verdict |
|---|---|
| So many bytes a second, as for shards | Not built. At their 8 MB/s, 100 GB would still take three and a half hours. |
| Shorter pauses between single reads | Not built. Each read is a job for two threads of low priority, and may queue behind a shard's scrub. |
| **A round lists what is kept, and spreads that over at most 30 minutes** | Chosen. One job reads all that are due, up to 32 MB. |

Handoffs that come during a round wait for the next, so none goes unread for an hour, if the disk keeps up. For 30 GB that takes 17 MB/s.

## A start

A rank read every handoff before it joined the study.

| Option | Verdict |
|---|---|
| Read only the headers | Not built. A power cut can leave a sound header before torn values, which would count as a copy. It is also one read for each handoff. |
| List them in [the index](quick-start.md) | Not built. One that had decayed would count until it was scrubbed, since the leader has no flag for an unchecked handoff. The index would grow by megabytes. |
| **Read the newest 128 MiB, join, and read the rest while serving** | Chosen. A handoff is reported only once all its bytes have been checked, so what counts as a copy has not changed, and nor has the model. |

The leader already had to cope with handoffs that turn up late, after a read error that passes. Three things had to be added.

- A drain ends when its rank reports no handoffs. So a start reads until it has found a sound one, and nothing is deleted while any file is unread.
- A solver may send a handoff again that is still in an unread file. Whichever is known first is kept, and the other file is removed.
- `quorra up` gives up when a study that cannot serve shows no progress. A growing number of handoffs is now progress. No test reaches that.

| With 3 GB in 1,371 files, seconds from the kill | Before | After |
|---|---|---|
| Until the rank was up | 8.9, 7.2, 10.7 | 0.5, 0.6, 0.4 |
| Until it had read them all | the same | 6.7, 7.8, 6.4 |

The builds took turns, at a load of about 40. The files were copies of one real handoff's.

## Catching up

On three real servers, two shards stayed late for 77 and 175 s after a takeover, although they began only a few epochs behind. They were the last two of their rank. We found two causes in the code.

- A rank asked for only 8 handoffs at a time, for all its shards together and in their order. The limit is 16 MB, but it went by the size of a run's values, and these were codes of about 200 kB.
  It now goes by the largest that came lately, which allows 64 of those.
- The leader lists a late rank last among a handoff's keepers. So each survivor asked the other for what it had on its own disk, and the answers queued behind the parts of new copies, which have 4 MB each. A rank now asks itself first.

On one machine, without a slow network, the shards of two heirs were late for 2.8 and 3.5 s before, and 1.8 and 2.2 s after. That is one trial of each, and the later build had changes to the leader too.

## The fault trials afterwards

Each ran once on `a59e67d1`, on four cores of a busy machine. Every answer was right.

| Trial | Load | Result |
|---|---|---|
| Half of four ranks killed, and then all, at 2 million series with `error = 2` | 93 to 203 | The longest gaps were 1.0 and 1.6 s. |
| The same at 4 million. There was no disk for 8 million. | 203 to 211 | 0.6 and 3.0 s. So the gap after a restart of all ranks still grows with the size. |
| The launcher's host is lost | 193 to 211 | Runs counted again after 14.9 s. |
| A solver behind a firewall that drops the ranks' ports, with `relay_port` | 203 | Its run counted. |
| `scripts/bench tail --cells 16000 --earlier-runs 100 --hold-s 10 --rest-s 2 --calm-s 20` | 154 to 181 | `ack_p99_s` 1.5. The longest waits were 1.5 s after a rank's fault and 1.8 s after the leader's. Reads were out for 4.1 s, and copies short for 12.5 s. No run was lost, and no healthy rank was shed. |
| `scripts/bench faults --seconds 120`, with seed 1819911911 | 70 to 148 | 30 faults and no violation. `failover_p99_s` 2.3, `host_failover_p99_s` 5.9, `longest_gap_s` 17.9. |

**Two scenarios passed only for their seeds.** These changes shifted the simulation's random numbers, and two scenarios with loads of 30 to 55 s then failed. Without the changes they failed for 4 seeds of 40, and 1 trial of 40.
A rank was shed for a load without progress, and then its heirs were too. The deadline for such loads now doubles, and neither test was changed.

## What is left

- If a late shard has no other keeper, as when all ranks restart, runs still wait until its handoffs have been read. The status says meanwhile that it waits for a current copy.
- Unread handoffs count towards the budget in bytes, but not towards the 131,072.
- A handoff that another rank must send still queues behind whatever copies that rank supplies to the asker.
