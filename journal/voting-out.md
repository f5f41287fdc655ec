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

## The rules in full

These are the details of [the protocol](../docs/internals/protocol.md#finding-the-leader), as of 0.5.0.

A leader resigns if etcd's leader key or head is not what it expects, if it meets a higher term, or if by its own clock its
lease has gone unrenewed for the lease's whole lifetime. It also makes way for another coordinator if it has heard fewer than half
of the voters for 5 s, or for one on another host if its entries have reached no quorum for 8 s although a quorum is alive. A voter is alive if
it speaks to the leader, or if a standby says in etcd that it hears its votes. The 8 s double each time, until something is published.
A coordinator whose renewal goes unanswered moves its keys to a new lease.

### Finding the leader

The leader speaks to every rank and solver at least once a second, and to ranks in a full packet, so that a wrong MTU counts as a cut. One that has heard nothing for 1.25 s asks the other
coordinators who leads. It goes on waiting on the first link too, and dials it again after 2.5 s.
After 3 s, solvers call less and less often.

A voter that has heard nothing for 2 s also votes against the leader, and a standby with the votes of a majority takes over at
once. Such a leader could publish nothing anyway. So the lease decides only when a leader cannot reach etcd, and coordinators
seldom have to ask etcd who leads.

The exception is a run that is far from its end, when more than 32 are under way. The leader answers its `Progress` with `Rest`, and
neither speaks for up to 6 s, nor for more than a quarter of the time to its predicted end or to either timeout. A closed link, a seal or
an abandonment ends the rest at once. Its silence is counted from when it should have spoken again.

A leader may be able to reach etcd but not the solvers. So a solver complains to a standby that has kept naming the same silent
leader for 2.5 s. The standby takes over after 1.5 s of unbroken complaints from several solvers, or 5 s of them from one.

Ranks dial the leader, but it dials them to read. So it makes way for another host's coordinator if, for 5 s, its reads have reached no
holder of a shard although one is up. Every leader may have that trouble, so the time doubles whenever a coordinator acts on it, up to 11 minutes.
A standby also takes over after 5 s of complaints from a client of the API, such as the launcher, that it has turned away for 5 s for want of a leader
which the client cannot reach either. That time doubles in the same way.

### Crowds

Overload may delay, but must not feed itself or cost a healthy run ([why](crowds.md)).

| Rule | Without it |
|---|---|
| A process has one key exchange, and [resumes](../docs/operating/security.md#links) on every later link. Exchanges run beside the loop, and a node's go first. | A new leader would spend milliseconds on each solver before it heard its ranks. |
| A caller has one link to each coordinator, both for asking and for its own business. A call to a coordinator or a primary waits for as long as that machine holds it, up to 15 minutes, unless a later, empty call is served first. A solver gives each open link that stays mute twice as long as the last. One that is told to wait neither searches nor complains. | Each would go to the back of the line just before its turn, and the line would outgrow the crowd. |
| A leader's **backlog** is how long its callers have been waiting, up to 15 minutes. It falls no faster than time passes. No silence of a solver or a rank counts for that long. | Healthy runs would be fenced, and healthy ranks lose their shards. |
| A leader with a backlog over 0.5 s says so in etcd, twice a second. Each time, complaints begin afresh, and votes wait for 1.5 s. | A standby would take over, and everybody would call again. One that is cut off has no callers, and so no excuse. |
| A busy leader has no excuse for a solver whose calls its machine has not even taken for 10 s and twice the backlog. | One that is always behind would keep its post, though cut off from some solvers. |
| A solver that comes back after half of `silence_timeout` puts off all fencing for silence by a quarter of it, up to 2 minutes in all. | A crowd that is held up on its own machines, which no backlog shows, would lose its last runs. |
| A coordinator talks to etcd on a thread apart. | Each call would take many turns of a busy loop, and the lease would lapse. |
| A new leader gives up no rank until it has taken over and ranks have stopped arriving: for 1 to 3 s, or 30 s while that rank gets on with reading its files. | The last of hundreds would be declared down. |
| Solvers spread their calls to a new leader over 0.2 ms for each attempt, up to 2 s, and their searches over twice that. | The kernel would drop their calls, and the ranks' with them. |
