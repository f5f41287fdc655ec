# Voting a leader out

**The problem.** When the leader's machine was cut off, the election took 5.1 s of a gap of 6.4 s. A standby waited for a lease
of 3 s to end, and etcd starts every lease afresh when it elects a leader of its own. The launcher then waited 15 s for an answer
from the silent host. At the same time, three idle coordinators made about 12 calls a second to etcd, which was too dear.

**The options.** Only the last was built.

- *A shorter lease, and faster polling.* It costs more calls, and etcd's own election would still prolong it.
- *A standby watches the leader, and takes over when it falls silent.* Two hosts that cannot reach each other, but can both
  reach etcd, would depose each other for ever.
- *The voters say so.* Ranks already hear the leader twice a second, and ask the standbys who leads when they do not. After 2 s
  that question carries a vote, and a majority lets the standby bid. A leader that most voters cannot hear could publish nothing,
  so this deposes none that is of use. It costs nothing while all is well.

The lease now matters only to a leader that cannot reach etcd. So it grew to 4 s, which outlasts etcd's elections, and a calm
coordinator polls every 2 s. That makes 4.5 calls a second.

Two other waits had to go with it. A write to etcd waited 3 s for a member that was gone, or that had passed it to a leader that was
gone. A call that is safe to repeat now goes to the next member too after 400 ms, and the first answer wins. And an HTTP client whose answer
is a second late asks the other coordinators whether one of them leads.

`scripts/bench tail --faults ...`, with 8 hosts and a small mesh, gave these longest waits for an acknowledgment. The machine was
busy with other work, so they are rough. The last column also has late shards, which the others had not.

| Fault | Before; load average about 50 of 32 cores | After; about 30 | After; about 100 |
|---|---|---|---|
| The leader is killed, and stays down | 5.1 s | 2.3 s | 2.5, 3.0 s |
| It is paused | 3.6 s | 2.2 s | 2.9, 2.4 s |
| Its host is cut off | 4.2 s | 3.0 s | 2.5, 6.0 s |
| The host of etcd's leader is cut off | 7.6 s | 2.3 s | 2.2, 2.7, 1.6 s |
| One host with both is cut off | 6.1 s | 3.6 s | 4.3, 2.9, 2.3, 1.8 s |

In the wait of 6.0 s, the run had finished 0.7 s before the cut, and the successor had taken over 2.0 s after it. We did not find
where the rest went. In both later columns each failed leader had one successor, and there was no other election, even when etcd lost its leader.

**What went wrong.** A node now asks all the standbys at once, so that votes are not split. With few descriptors, the links on which
400 solvers kept asking filled the new leader, which could then accept no rank. A system test hung in 4 runs of 8. A node now
hangs up once a coordinator says that it leads, and the test passed 12 times of 12.
