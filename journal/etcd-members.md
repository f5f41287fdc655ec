# Keeping etcd's members honest

**The problem.** An etcd member that comes back on an old or empty disk can form a quorum with a
lagging one, and an acknowledged write then vanishes. No process can tell that its own disk is old.
So a member that restarts never votes under its old identity, and something other than etcd has to
agree on what happens when too few are left.

## Who decides

| Option | Verdict |
|---|---|
| A lock and a generation file in the study's directory | Needs a shared file system with working locks, and a paused holder stops everything. |
| Paxos among the keepers | Needs durable promises, which are the very thing that an old disk breaks. |
| Gossip, and seats that are taken once | Chosen. It stores nothing. |

A keeper is *blank* until it takes an offer that names its present incarnation, and it gets a new
incarnation each time it wipes. A generation has a seat for every keeper in the roster, even absent
ones, and the leader's keeper removes a member only while all the seats exist. So a quorum always
needs a majority of the keepers, or half of an even number, and founding needs a majority that run no
member. Two founders may race, but only one can win, and timeouts only clear up after the loser. The
argument holds for one roster. Keepers that disagree wildly about the roster, and cannot hear each
other, could form two generations; the ranks' terms keep the ledger safe even then.

The rules are pure functions, in `src/cluster/etcd/membership.cpp`.

## What went wrong

- **Growing from one member to three lost the data.** The sole member restarts to take slower
  timeouts. In that moment nobody was serving and two of three were blank, so they founded a new
  generation. A keeper now says that it is a quorum by itself, and the others wait for it.
- **A transaction of comparisons alone is not linearizable** in etcd, since it contains no read that
  asks to be. A deposed leader could have had its key confirmed. The client adds a read.
- **etcd reserves 128 MB for its log,** and has no option against it. A seccomp rule makes `fallocate`
  fail in the child, and etcd falls back to sparse files: 392 KB on disk after 500 transactions.

- **A sole member that restarted slowly was wiped.** On an overloaded machine it took over 4 s to come
  back while growing to three, and was judged short of a quorum. It is a quorum by itself, so it now gets
  the 20 s of any member that may only be slow. That overload has not been repeated since.

## Costs

Measured once, on a busy machine (load 35 on 32 cores), through the JSON gateway with mutual TLS:

| | One member | Three |
|---|---|---|
| From start to the first write | 0.18 s | 0.99 s |
| A small transaction, median | 5.9 ms | 19 ms |
| etcd's CPU time for it, over all members | 5.0 ms | 15 ms |
| etcd when idle, as a share of one core | 2.9% | 13% |
| One member's memory | 32 MB | 47 MB |

`GOMAXPROCS=1` cut the idle cost by a third to a half, but not a transaction's, and its median was
slower in two trials of three, so it stays at 2. A longer `--backend-batch-interval` made no difference.

A transaction costs as much CPU as a million values, so ledger entries should be batched. Even a sole
member waits out an election before it serves, so its timeout is 200 ms. Replacing one of three takes
about a second. After a majority restart, the new generation served in 2 to 5 s.

Four trials of 70 s restarted, replaced, killed and paused members at random, up to three at a time
(106 rounds, with three members or five). Every read gave the last acknowledged write or an empty new
generation, never an older value, and the longest wait after the faults was 5.2 s.

## The rules in full

These are the details of [the protocol](../docs/internals/protocol.md#etcds-members), as of 0.5.0.

Each member is started by a **member manager**, and the managers tell each other their state over ordinary links. The roster says which
managers there should be. One etcd cluster, from its founding to its loss, is a **generation**.

- A manager that starts, or whose member exits, wipes that member's data. The manager of etcd's leader then removes the old member
  and adds a new one. It gives a **join ticket** to the wiped manager, which can be used only once. When the roster changes, members
  are added, moved and replaced in the same way.
- A wiped member whose disk is full starts with its data in memory, so reads and takeovers go on. It forgets no more than a wiped one does.
- When a majority of the managers are wiped and no member is heard to serve, the first of them by name founds a new generation. That has
  a **member slot** for every manager in the roster, filled or not. Each manager runs only one member, so the old and the new
  generation can never both have a quorum.
- A manager wipes a running member if a newer generation is serving, or if the member stays without a leader. It waits 4 s when its
  generation is plainly short of a quorum, and otherwise 20 s. A manager that is cut off from the rest keeps its data, and waits.
