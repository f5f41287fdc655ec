# A crowd never stalls a study

**The problem.** Under a crowd, 0.4.0's coordinators deposed each other without end. With 3,000 long runs attached on 16 quiet cores, one kill of the leader gave
12 leaders in 50 s, while the coordinators used 1.9 cores and the solvers 5.7 on nothing but calling. It was the third fault of its kind, after
[solvers that never paused](bugs/waiting-solvers-swamp-coordinators.md) and [ranks that waited behind them](bugs/handshakes-of-a-crowd-unseat-each-leader.md).
Both earlier mends had only moved the size at which it began.

It fed itself in four ways:

1. Every link cost its listener's only loop a key exchange: 2 ms, where OpenSSL prefers P-384.
2. A solver that had waited 2.5 s hung up, which threw that work away, and it opened more links to search for the leader.
3. Those solvers complained, the standby took over, and everybody lost their place.
4. The silence timers ran on meanwhile, and each silence was written to the ledger.

A faster group would only have moved the size again, and the group is the site's to choose. So the links were made cheap, and the rules made to hold at any price.
[The protocol](../docs/internals/protocol.md#crowds) lists them.

## Resuming

These were weighed on paper. Only the last was built.

| Way | Why not |
|---|---|
| TLS 1.3's own tickets | OpenSSL 3.0's client always offers a key share, and its server takes one that is offered. So a resumed session still costs the exchange, unless groups are named. |
| TLS 1.2's sessions | They need no exchange, but a site may forbid that version. |
| No exchange at all, since both ends hold the secret | The secret outlives the study, in its directory and backups, and would open all recorded traffic. So would a ticket key derived from it. |
| A ticket for each solver, under a key that the servers share | Whoever has the secret can call as a node and be given that key. So it protects no more, and a solver could not bring the key to a new leader. |
| **One random key, in the memory of every process** | Chosen. Forward secrecy becomes [the study's](../docs/guide/security.md#links). |

The key is not changed while the study runs. That would need a message on open links, and would only hinder somebody who has the secret of a running study, and so can already run its commands.

A resumed link has no TLS session, so links needed records of their own. They keep AES-128-GCM. This also left the key exchange with no socket to touch, which made it safe to hand to a thread.
A dialer still does its own on its loop: it is the one that asks for them, and a solver should not get more threads.

The keys belong to one run's connection to the study, and not to its process. Sharing them would have spared a process that hosts many runs, and so flattered every benchmark.
Each sender of a multi-rank run therefore still pays for its first links.

## Busy, or cut off?

- **A standby could call the leader itself.** But no answer might mean busy, or cut off from the standby too, and the second must be replaced as fast as before.
- **Complaints could wait longer in a larger crowd.** That slows every true case, and some crowd is always larger.
- **The leader says so in etcd.** Chosen. It must reach etcd anyway, and one that is cut off has no line at its door, so it says nothing.

Timers do not simply pause while the leader is busy, or a study that is always busy would never find a dead run. They lag by the backlog instead.

**What is left.** A leader that is always behind, and also cut off from some solvers, is not replaced on their complaints. A caller that is not even greeted within 10 s
still calls again.
