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
