# Where a failover's seconds went

> **Superseded in part.** With [late shards](late-shards.md), no acknowledgment waits for lost copies. [Shedding](shedding.md) and [voting a leader out](voting-out.md) have the later rules for a slow rank and a silent leader.

[At full size](lockgate.md) a rank's failure stopped acknowledgments for 17 to 25 s, and a choked link
for 56 s. The target is 10 s. Nothing may be acknowledged until every shard has its copies again, so the
rebuilding itself had to get quicker, or start sooner.

## A rank fails

**Our first guess was wrong.** We had blamed replaying the log and the solvers' sending again, and
thought of keeping every backup loaded, for twice the memory and folding. The study's own records, which
list each second the shards that lack a copy, and each machine's traffic, said otherwise.

| Fault | Until it was down | Until the last copy was made | The first acknowledgment | What took the time |
|---|---|---|---|---|
| cut off | 7 s | 17 s | 18 s | 32 copies side by side, the slowest from ranks that were also replaying |
| lost power | 2 s | 24 s | 25 s | **one rank received nearly every copy,** writing 240 MB/s for 20 s |
| destroyed | 7 s | 22 s | 23 s | the same |

Sending again and folding cost about a second. The one rank was, each time, one that had lately come back
from an earlier fault. New backups went to whoever had fewest, which is right for balance and the worst
choice while everybody waits. No test had failed a rank while another was nearly empty.

| Change | Why |
|---|---|
| Lost copies go to the ranks with the least rebuilding to do | With an empty rank among 49, none now receives more than 2 of the 32 |
| They begin when a rank has been quiet for a third of the timeout | Commits are waiting anyway, so a false alarm costs only idle disks. Nothing *moves* until the timeout |
| The log is fetched beside the checkpoint, and the next 4 MB are asked for while the last are synced | Each transfer used to wait for a read, the network, a sync and the rank's next pass, in turn |
| Such copies and loads leave the background lane | It has two threads of low priority, one of which may be scrubbing |
| A source checks a whole checkpoint first only if the last download was bad | It did so whenever it had sent that file before, which a primary always has |
| Replay stores through the cache | It read each state straight back. Loading 16 shards took 69 and 74 CPU-s, against 87 and 92 |

`scripts/bench failover` has shards and logs of Lockgate's size, but only two shards to a rank, so that
each survivor has about as much to do as among 48. All of it shares one disk and has no real network, and
the machine was busy with other work, so the figures are rough.

| | `rank_timeout` | Three outages | Load average, of 32 cores |
|---|---|---|---|
| Before | 3 s | 9.4, 9.6, 8.8 s | not noted |
| After, but for the last change | 3 s | 13.6, 11.6, 8.6 s | about 90 |
| After | 3 s | 8.2, 7.1, 7.6 s | 87 to 128 |
| After | 6 s | 6.3, 6.0, 5.7 s | 28 to 38 |

In the last row the rule for slow ranks gave up on the silent one after 4 s, and the move was ready
before the timeout. With Lockgate's 13 GB a rank that rule is slower than the timeout.

**What is left is replay.** A record costs a pass over the shard's state, about 20 ms of CPU, however few
runs it holds, and a log can hold 400 of them. Such a load took 3.3 to 4.1 s, and up to 13 s with the cores
three times oversubscribed, which explains the second row. Replaying many records into one tile at a time
would cut that, and has not been built. A lower `checkpoint_log_ratio` shortens both replay and copying,
for more writing.

**On four real machines** the early loads were thrown away at the very moment that the rank went down. A real
clock moves between two readings, so the rank passed through "absent" for one step, which the simulation's
never did; a closed link does the same for a second. It now stays quiet until it is down. That failure cost
43 s, most of it for copies: three survivors had to share 32, and one of them took in only 100 MB/s. With few
ranks of this size the target is out of reach, and the time is about the size of its files over the rate at which
its peers can write them.

## A link is choked

We had blamed the 56 s on the rank's dropping out, during which no blame was counted. But the log shows its
first absence only after 20 s. The evidence had to last as long as moving its 13 GB was thought to take,
26 s, and that is the right price only while commits still get through.

- A rank that lets *nothing* be committed is now shed after a quarter of that, if it has peers enough to
  share the copying. The time is added up until the next commit, so dropping out does not wipe it.
- A primary that sends slowly makes all its backups late, which looked like a busy cluster. It now takes
  the blame for them.
- A backup that was to replace a slow primary was told to copy from itself, and so fetched no more records:
  **calling a primary slow stopped every commit** until its shards had moved.

We then choked a host of a small real study to 2 Mbit/s, with `tc`. Where each rank had its own host, the
longest gaps were 4.1 to 6.9 s. With two ranks to a host they were still 13 to 27 s: two late ranks of six
excused each other. Ranks of one host now count as one, and the gaps were 3.0 and 4.4 s.

A rank that joined was called slow for three reasons. It stored little, so it got the least patience; it had
few shards, so it seemed to receive a trickle; and it was busy taking on more. All three are allowed for.

## A move hangs

A fixed deadline would be too short for a big shard or too long for a small one. Counting any activity as
progress would never end a download that keeps starting again, or a load that never catches the commits. So
progress is getting further than ever before, and it is judged for the rank and not the shard, because
shards queue behind each other. A stuck rank is then simply slow, which needed no new state. The fault
may be its source's, so it is given another halfway.

## The leader goes silent

With the leader's host cut from the solvers, the timeouts ran one after another: two silences of 3 s, 4 s of
shunning, a third silence before a solver would complain, 5 s of complaints, and then the shedding of that
host's ranks. The complaints had to last so long because a solver, having one link, could not tell when the
leader was back. Shortening each timeout would have made false alarms likely. A second link removes the
choice: the solver keeps calling the leader while it asks the standbys, complains only while the leader is
really unheard, and finds a successor as soon as there is one. Shunning is gone.

| `scripts/bench faults --only` | Before, once | After, on a busier machine |
|---|---|---|
| `leader_cut_from_the_clients` | 18.8 s | 8.7, 11.1 s |
| `host_cut_off` | 5.8 s | 3.4, 3.1 s |
| `host_deaf` | 5.7 s | 7.7, 5.3 s |
| `leader_cut_off_with_the_clients` | 6.0 s | 6.6 s |
| `host_cut_from_the_clients` | 5.5 s | 5.7 s |

A whole `scripts/bench faults` afterwards (seed 297321153, 64 faults, a load average near 100) had no
violation, `failover_p99_s` 6.3 and `host_failover_p99_s` 8.9.

The first row is still two faults in a row: about 5 s to depose the leader, and then its successor must find for
itself that the host's ranks get no values.

## Pinned epochs

A new holder starts from the newest checkpoint. Sending it older ones too would lengthen the very copies that
commits wait for. Instead the old holder keeps its files while a pin needs them, and the reader remembers who
held each shard (at first only the last four, which a series of drains overran). That does not outlast a drain or a change of leader.
