# Who restarts what, and how hosts find each other

**The problem.** Something must start the nodes, restart them, and tell each where the others are. It
must do so when etcd is down, since etcd is one of the nodes; on hosts that may or may not share a file
system; and without being a single point of failure itself.

## Where the list of nodes lives

| Option | Why not |
|---|---|
| In etcd, or in the ledger | It is needed to start etcd, and to say why the study is not serving. |
| One file in the study's directory | Needs a shared disk, and a lock that a stopped process could hold for ever. |
| The same list on every host's command line | Cannot grow, and a study must outlive every node that it began with. |
| **A file for each fact, the newest version winning; supervisors exchange them** | Chosen. |

These were reasoned about, not built. The chosen one has one code path for shared and separate disks:
every process reads only its own host's directory. Two hosts can disagree for a second or two. That is
harmless, because the roster only says where to call; the ledger and its terms decide what is true.

Hosts that join at once cannot agree on numbers or on who gets an etcd member. So a joining node has
its host in its name, every host *offers* a coordinator and an etcd member, and which three run is a
function of the roster. Draining one, or moving a silent host to the back of the queue, then promotes
a spare with no further mechanism.

## What "running" means

A node is running while it holds its lock file. Pids in files go stale; the lock cannot. So the
supervisor has no state, orphans are adopted without any code for it, and nodes can restart their
supervisor just as it restarts them. The servers of a `quorra run` watch its lock in the same way, and
stop when it is killed. This trusted a free lock too far, and [a heartbeat and a fence](bugs/dropped-locks-start-each-rank-twice.md) were added.

## What went wrong

- **The first `quorra run` never started.** It asked who held its own lock, and closing that second
  descriptor released it, as POSIX says it must. The header even warned of this. A warning was not
  enough: `FileLock` now answers for its own process without opening the file.
- **A study could wait for ever to be founded.** Only a coordinator on the host that created the study
  may found it, so that empty disks are never taken for a new study. When a joining host's coordinator
  won the election first, it waited, rightly, and never gave way. The test of three hosts passed once
  and hung the next time. Such a leader now resigns.
- **A join could cost an election.** A new host displaces the second coordinator of the first, which
  might be leading: 2.8 s without a leader in the log that showed it. A coordinator that is asked to
  stop now gives up the leader key first.
- **Draining a dead host of three stopped the study for 24 s.** etcd shrank to one keeper, whose member
  was outvoted by two empty seats, and which waited the 20 s meant for a slow start. It now waits 4.
- **A full disk could go unnamed.** A node leaves its last words in the roster, which is on the same
  disk. The test passed whenever a rank reached the leader before etcd died, and failed on two cores,
  where etcd died first. The status now looks at the free space itself.
- **Five pairs of classes shared a name,** such as `Member` in `ledger` and in `etcd`. They linked
  without complaint. We found them by searching before the first run, and `scripts/lint` now does.

## Seen on four network namespaces

Separate directories, TLS on, and a machine that was busy with other work. The first host was cut off
at 0 s. A new leader was serving after 10 s, and spares took over the host's etcd member after 32 s. The
second host was cut off at 49 s, and the study was serving on the last two after 8 s more. No run was
resubmitted. One cost remains: removing a member that is silent, rather than dead, stalled etcd for 3 s,
which cost the leader its lease and the study 7 s.

That trial also showed the study running at about 2.5 runs a second while a host was silent, against 8
before. Each new solver picked a coordinator at random, and lost 2.5 s whenever it picked the silent
one. The directory now lists the last known leader first. In the same trial, the 49 s after the first cut
then counted 177 runs instead of 99 (one run of each).
