# The commit protocol, and where it left the starting design

**Problem.** The starting design had six steps for an epoch, three kinds of etcd key, abort entries,
and a takeover that it called "not yet proved". Its own research had shown that etcd can forget an
acknowledged write. Each extra step is more for a model and a simulation to cover, so we asked of each
one what would break without it. [docs/internals/protocol.md](../docs/internals/protocol.md) is the result.

| question | options | choice, and why |
|---|---|---|
| What is the acknowledgment? | a second etcd write after the marks; or the marks themselves | The marks. If etcd can forget the decision it can forget the publication too, so a new leader must re-derive it from the ranks anyway. One etcd write an epoch instead of two. |
| How does a reader know that the leader still leads? | a linearizable etcd read; or an echo from a quorum of ranks | Both. etcd alone is wrong after it forgets, and ranks alone after one loses its promise with its disk. |
| A decide that timed out | defeat it with an abort entry; or repeat it | Repeat it unchanged. It compares the head, so it lands once, and reading the head tells whether it did. No abort entries exist. |
| One key for each run | compare-and-swap in etcd; or operations in the ledger | The ledger. An operation that is invalid when its turn comes does nothing, so every node derives the same state, and a forgetful etcd is refilled by copying one list. It also lifts etcd's limit of 128 operations from the batch size. |
| Records of failed proposals | discard when the ledger rules them out; or never | Never. The ledger names each epoch's proposal id, so a stray record is ignored, and goes with its log file. There is no discard to get wrong. |
| Replication | primaries push, with separate paths for repair and for joining; or holders pull | Pull. A backup asks for a proposal's record before it exists, and gets it when it does, so no round trip is added. The same code repairs a damaged copy and fills a new rank. |
| Messages | events, with acknowledgments and retries; or whole states | Whole states. The leader says all that it wants, and the rank all that it has. Loss and repetition need no code. |

## Wrong guesses

- **That a restarted rank can tell whether its disk is old.** It cannot: an old disk is a faithful
  picture of an earlier moment. So any restarted rank is doubted until it has seen an entry made after
  it started. With three ranks, one gone and another restarted, a new leader waits and names the
  missing one. That is the same evidence as one cut off and one rolled back, where going on would lose
  acknowledged runs.
- **That the ranks' marks are witness enough.** Roll back every rank's directory of a stopped study,
  and with etcd rebuilt from them nothing would notice. Hence the witness file.
- **That the takeover rule was right on paper.** The model broke it in three ways at once; see
  [docs/internals/protocol.md](../docs/internals/protocol.md) for the rules that it has now.
- **That the ledger is small.** A new leader read it from etcd in one request, and simulated studies
  are too short to object. On a real etcd, on a busy machine, a request for 200,000 entries of 90 bytes
  timed out after 4 s, so no leader could ever have followed. In pages of 1,000 they took 7.7 s, and
  20,000 took 0.8 s. Standbys therefore now read each page once it is full, and only a coordinator that
  has just started, or just been deposed, reads them all.

## What it costs

An entry is published only when every voter has synced it, so one stopped rank delays acknowledgments
until it is replaced. A majority would do for the ledger, but an epoch needs every holder anyway, and
one rule for all entries is easier to prove. Admission waits only for etcd.

## Beside Raft and Viewstamped Replication

The ledger borrows most of its rules from [Raft](https://raft.github.io/raft.pdf) (Ongaro and Ousterhout, 2014) and
[Viewstamped Replication](https://hdl.handle.net/1721.1/71763), or VR (Liskov and Cowling, 2012). What they call committed is here *published*. From Raft come terms, the choice of the newest ledger,
the check before a read, and joint quorums for a change of voters. As in VR, a new leader fetches the newest ledger from a quorum, and a
restarted process is doubted until it has heard something that was said after it began. These things differ:

- **The leader is not a voter.** The ledger lives on the same disks as the shards, so the ranks' directories are enough to rebuild both.
- **etcd chooses the leader, and has a copy of the ledger.** That copy keeps answers right when too many disks are lost, and the ranks' copies do so when etcd forgets. The price is
  a write to etcd for each entry.
- **Disks may go back in time.** Raft assumes that what was synced is never lost. VR assumes that a restarted replica remembers
  nothing, so it cannot restart after all have stopped. Quorra must survive both a blackout and an old disk. So a restarted rank does vote, but a quorum that includes it has to be larger.
- **Entries are chained by hashes, and a snapshot keeps every head.** Raft trusts its storage, and whatever lies before a snapshot. Here either may be a rival history.

## Further rules

These are details of [the protocol](../docs/internals/protocol.md), as of 0.5.0.

Two rules bound a rank's memory. Folded attempts give up their staging, unless they are unbuffered and so could not be sent again. And a primary refuses a proposal whose record would
be too large, so that the leader proposes fewer attempts.

A new leader cannot take over while too many voters have no room for a promise. At such a **standstill** it shows the last entry that it knows to be
published, if the caught-up voters who answer, after the request, that they have persisted nothing later overlap every quorum. Anything later would have needed one of them.
A replaced process has nothing later either, so if quorums span two hosts, a quorum must also answer from where the leader's ledger has them, with no entry that it lacks.

The high-water mark has three more rules:

- Only a mark of 0 lets a leader found the study, so nothing is published until it has been raised. A leader with another directory may be the one to publish, so the founder first records its
  ranks beside the mark, and no later founding goes ahead without them.
- It is raised before a voter set is published that can bear a greater loss than the last, since the earlier quorums do not allow for that loss.
- A coordinator that cannot read it does not lead. One that cannot raise it makes way for another host's, or else proposes no epoch and [acknowledges no run](bugs/witness-trails-the-acknowledgment.md).

One host can cause [two published histories](../docs/internals/protocol.md#nobody-goes-back), if it goes back to when the study had no other, since it then knows of nobody to ask. So a host that resumes alone first listens for 2 s,
and the others keep calling wherever a host once listened alone. It takes their mark; if none reaches it, it serves its old study.

| Further operation | Effect |
|---|---|
| `ComparePlaces` | Fences a sealed attempt whose further places or times differ from the others'. `Admit` does so for [the mesh](../docs/reference/api.md#checking-the-mesh). |
| `ResetFailures` | A run's failed attempts, or one of them, no longer count against it. |
| `Pack` | An older study's stated error is in packed tiles from the next epoch, so every copy is converted at one run count. |
| `Settings`, `FixRows`, `Draft`, `Define`, `Amend` | Record or revise the study's definition. `Define` does nothing if the ledger has another revision, or more runs, than it was checked against. |
