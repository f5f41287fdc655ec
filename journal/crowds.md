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
[Another page](voting-out.md#crowds) lists them.

## Resuming

These were weighed on paper. Only the last was built.

| Way | Why not |
|---|---|
| TLS 1.3's own tickets | OpenSSL 3.0's client always offers a key share, and its server takes one that is offered. So a resumed session still costs the exchange, unless groups are named. |
| TLS 1.2's sessions | They need no exchange, but a site may forbid that version. |
| No exchange at all, since both ends hold the secret | The secret outlives the study, in its directory and backups, and would open all recorded traffic. So would a ticket key derived from it. |
| A ticket for each solver, under a key that the servers share | Whoever has the secret can call as a node and be given that key. So it protects no more, and a solver could not bring the key to a new leader. |
| **One random key, in the memory of every process** | Chosen. Forward secrecy becomes [the study's](../docs/operating/security.md#links). |

At first the key never changed, so the secret of a running study opened weeks of recorded links. A reviewer who had not written the links bounded that. Plain expiry would have left long runs
without a key when their leader fails. Instead each holder replaces the key by its digest every hour, which needs no message. The review also found that a site's `AllowNoDHEKEX` let TLS offer to do without
an ephemeral key, and that no fuzzer read the notes. It found no fault in the proofs, the nonces or the records.

A resumed link has no TLS session, so links needed records of their own. They keep AES-128-GCM. This also left the key exchange with no socket to touch, which made it safe to hand to a thread.
A dialer still does its own on its loop: it is the one that asks for them, and a solver should not get more threads.

The keys belong to one run's connection to the study, and not to its process. Sharing them would have spared a process that hosts many runs, and so flattered every benchmark.
Each sender of a multi-rank run therefore still paid for [one exchange](library-speed.md), until it could [ask a neighbour](cost-of-a-run.md#keys-from-a-neighbour).

## Busy, or cut off?

- **A standby could call the leader itself.** But no answer might mean busy, or cut off from the standby too, and the second must be replaced as fast as before.
- **Complaints could wait longer in a larger crowd.** That slows every true case, and some crowd is always larger.
- **The leader says so in etcd.** Chosen. It must reach etcd anyway, and one that is cut off has no line at its door, so it says nothing.

Timers do not simply pause while the leader is busy, or a study that is always busy would never find a dead run. They lag by the backlog instead.

A leader that was always behind, and also cut off from some solvers, was never replaced at first. Their complaints now say for how long its machine has taken no call, which being busy does not explain.

## What each change gains

`scripts/bench crowd --runs 3000 --concurrency 3000 --seconds 35`, on four cores of a busy machine, with switches that were not kept. Each is one trial. No run was lost in any, since the runs
are short enough to end a storm. Every row has the records, and the pacing of the next section.

| Only this | Elections | All attached after | Coordinators' CPU |
|---|---|---|---|
| Nothing | 7 | 17 s | 88 s |
| Exchanges on threads | 8 | 8 s | 83 s |
| Spreading the calls | 7 | 21 s | 76 s |
| Resuming | 2 | 10 s | 24 s |
| Keeping one's place, the backlog and the note in etcd | 1 | 14 s | 24 s |
| **All** | **1** | **7 s** | **16 s** |

We had expected the threads to matter most. They only halve the time to attach: a storm asks for more exchanges than any number of cores can do. The rules alone end it. Spreading showed no gain by itself at this size.

In the simulation, 60 solvers wait 60 ms each to be greeted by a new leader. With every rule there are 2 terms. Without the note in etcd there are 9, and without the backlog 10. If callers do not keep their place, a run is lost.
With none of those rules there are 19 terms, and 9 of 3,000 random seeds fail.

After three kills of the leader of 240 idle ranks, none was declared down. The audit's `crowd` held.

## When cores are short

10,000 runs, with their servers, on few cores. The first build held on 16 cores, and on two it fenced over a thousand runs without any kill. Four more things were wrong:

- **Waiting runs woke ten times a second,** which took nine tenths of the time. They now slow to once a second.
- **A process that hosts many runs did all their key exchanges in one turn,** ahead of its heartbeats. And a late loop took its own delay for its peer's silence.
- **etcd's answers waited behind every solver's link,** until the lease lapsed. With over 1,000 sockets, clients' links now wait in a queue that gets half of each turn.
- **That queue did not help at first,** and we blamed runnable threads, wrongly. Asio hears of 128 sockets in a turn, so the wait had only moved into the kernel. Turns now gather all that is ready before they serve it.

| Cores | Build | Elections | Runs lost | All attached after | All back after the kill |
|---|---|---|---|---|---|
| 16 | The first | 1 | 0 | 18 s | 4.2 s |
| 16 | The last | 1 | 0 | 14 s | 3.8 s |
| 4 | Without gathering, twice | 2 and 2 | 0 | 42 and 44 s | 5.3 and 4.0 s |
| 4 | The last but one change, and the last | 1 and 1 | 0 | 46 s; not timed | 3.8 s; not timed |
| 2 | Without gathering | 2 | 0 | 79 s | 16 s |
| 2 | The last, at a load of 130 | 4 or more | Over 2,700 | | |

On two cores the leader competed with forty sending threads, and lost its lease. Whether the last row is worse because of gathering, or of the other work on those cores, is not known.
On four cores, passes over every attempt led its profile: `Attempts::serve`, `link_room`, `follow_ledger` and the status.

A tester who had not written it found three causes at a smaller scale. The first two had 1,400 runs, a kill of the leader, and processes that were stopped for all but 5 ms of every 300 or 400. Each figure is one trial, and
the mends were measured together.

| Cause | Mend | Before | After |
|---|---|---|---|
| With slow coordinators, calls to etcd timed out, and leases lapsed | A thread for them | 6 elections | 2 |
| With slow solvers too, they came back over longer than `silence_timeout` (8 s), and the leader had no backlog | Those who come back put off the fencing of the rest | 113 runs lost | 0 |
| In the simulation, at 100 ms a greeting, callers left the line after 10 s and joined it again | They then wait a minute | 2 elections, 1 run lost | 1 and 0 |

Doubling the callers' patience did not help at 330 ms, and [a line of about a minute](bugs/a-minutes-line-costs-runs.md) still cost runs.

## One call in each line

Every mend so far had left a clock on which callers gave up their places, and each longer clock only moved the size. The leader's rule, that timers lag by the backlog, is exact only if nobody leaves the line. So now:

- **A caller has one link to each coordinator** (`CoordinatorCalls`). A redirect keeps it, and the link on which a standby was asked serves the attempt when that standby is elected. No line can outgrow the crowd.
- **A call waits for as long as the peer's machine holds it.** The kernel's probes tell that within 10 s, as the clock did, and cost the busy process nothing. Links to primaries do the same.
  The bound of 15 minutes is for a relay that holds a call and passes nothing on.
- **A link that opens and stays mute doubles the next one's time.** That may be a lost flow, so it cannot simply be kept.

A tester who had not written it let a relay swallow the solvers' calls for 8 s. The last release went on 7 s later. This design acknowledged nothing in 60 s, with no reason in the status; calls to ranks cost 38 s.
No clock can tell such a call from one in a long line, but a later call can. So after 5 s of silence a caller also sends a `Scout`, which says nothing and costs the listener an `accept`. If that is served first, the call is lost.
Scouts are replaced at ever longer intervals, since they may be swallowed too. The simulation has none.

In the simulation no run is lost, and there is one election, from 130 ms to 4 s a greeting at every door: a line of four minutes.

`scripts/bench crowd --cores 2 --seconds 120` has 10,000 runs, on two cores of a machine at a load of 55 to 150. **Every trial had one election, and lost no run,** even before this change. So the last section's mends had been enough for that.

| Build | All attached after, s | All back after the kill, s | Coordinators' CPU, s |
|---|---|---|---|
| Before | 84, 69 | 5.3, 3.8 | 94, 76 |
| One call in each line | 100, 75, 68 | 21, 5.2, 5.6 | 114, 84, 78 |
| And a leader that [visits only what changed](cost-of-a-run.md#a-run-a-second) | 60 | 4.5 | 26 |
