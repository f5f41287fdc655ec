# One rule for shedding a rank, and backups that stay spread

## Five rules

**The problem.** Five rules took a rank's shards away although it answered: a share of the time waited for, a standstill, a
hang, a dispute between ranks, and a stuck copy. They gave a rank seven conditions. They watched commits wait, which with
handoffs they no longer do. Their patience grew with what the rank stored, so a slow disk was noticed after 24 s on eight
machines. And they did harm: one slow link [got five ranks shed](lockgate.md#again-at-the-true-rate), and in seed 910285740 the
last report of a rank that had just been cut off took out the peer that it named.

**The rule.** [The protocol](../docs/internals/protocol.md#shedding-a-rank) states it. Three ideas replaced the special cases.

- **A delay has two ends.** A late backup says as much about its primary as about itself. Putting each delay down to the rank that
  has delays with more others covers the slow primary, the slow backup, the cut between two ranks and the cut between two hosts.
- **Compare ages, not who is waiting.** A rank that falls behind a saturated study owes something older than its peers do, although
  all of them always owe something.
- **Sample on the leader's tick.** Ten looks a second need no bookkeeping between events, and make the rule a function of a list.

Patience no longer depends on what a rank stores. That had priced a move as a stall of every run, which it no longer is.
Copying a silent rank's shards before its timeout went for the same reason. The price is that those copies begin 1.5 s later.

**What went wrong on the way.**

| We had assumed | What happened | Now |
|---|---|---|
| One word for "prepared" in a report is enough | A backup that waited for one primary seemed to wait for all. Two healthy ranks of twelve were shed, and the choked one was not. | A backup's delays count only once the reports itemize its shards. |
| Equally slow ranks are equally late | With every checkpoint delayed by 3 s, the ranks took turns, and one scenario shed them 14 times. | Waiting for a checkpoint is an excuse. |
| That excuse can simply expire | Once commits went on without them, ranks waited for longer than any fixed time. One was shed with 7 seeds of 10. | It expires only if most others have not needed it. None was shed with 30 seeds. |
| A primary that lacks an epoch is at fault | It was shed for a shard that no disk had. | It owes only what it could have. |
| A solver's complaint, and a rank that receives little, show which rank is cut off | On real processes a healthy rank was shed 12 s after a failover, while a run stayed sealed. We infer that this was the cause: the log did not yet say why a rank was shed. | Both measures are gone. A rank must be late for one run after another, and the log gives the reason. |
| A shard may move to holders that trail by two epochs, so that commits need never pause for it | A rank seemed to hold nothing while it had the only whole copy, and a drain would have returned. | New holders must be current. |
| Then at least what is loaded may trail | The new primary's commits waited behind a load in the background, and it was shed. | It must have loaded the newest epoch. |

## A healthy study that collapsed

**The problem.** On 8 machines with Lockgate's share each, a study that was saturated from its first run shed six healthy ranks in 90 s.
Their heirs ran out of memory. Neither the simulation nor the unit tests did anything like it.

Each row is one trial on such machines, with 64 runs at once and no fault.

| What we thought | What we did | Healthy ranks shed | Runs, and the time for them |
|---|---|---|---|
| First-touch page faults are slow there (0.5 GB/s, against 30 for warm pages), so some ranks really are late, and each shedding makes its heirs later | Shed at most one rank a minute while epochs are long | 4 | 200 in 122 s |
| That guard never held, since an epoch's time counted only the fold, and the network took three times as long | Count the transfer of records too. Blame no rank for a run that queues behind a busy epoch | 4 | 128 in 89 s |
| | **Read the clock once for each look** | **0** | **200 in 69 s** |

Only when we logged every rank's oldest delay beside its lateness did we see the lateness of the last three ranks rise while all eight had
delays of the same age. The leader read the clock anew for each delay that it listed, so the last were a few microseconds older than the median.
In the simulation the clock stands still within a callback. The Shedder now also takes ages within 50 ms to be equal, and has a test for it.
No rank's lateness then passed about 0.25, where 0.6 sheds it. We kept the first two changes, which are right in themselves, and did not try the third without them.

**Left as it is.** A new leader does not know who was shed. Such a rank gets at most four shards back before it is found again, and runs
go without it after a hedge as before, so we did not add to the ledger for that. The hedge has
[its own measure of lateness](../src/coordinator/commit/lateness.h). We looked at merging the two searches, and did not: the hedge asks whether
one rank or host explains *all* of one run's waits, and must otherwise answer "nobody", while the Shedder gives *every* delay a cause.

## Backups that stay spread

**The problem.** On eight machines, 15 of a failed rank's 16 primaries once fell to one other rank. Balancing evened out how
many backups each rank had, and never looked at whose they were.

A unit test now takes 8 ranks of 16 shards through 30 failures and returns, often before the last moves have ended, with 20 seeds. It
measures the most primaries that one rank would inherit from another. An even spread gives 3.

| | At rest | Worst on the way |
|---|---|---|
| Before | 8 to 14 | 19 |
| Balancing spreads each primary's backups, and a returning primary keeps the backup that it has least of | 3 | 11 |
| The same, with backups moved in the same rounds as primaries | 3 | 11 |
| **The first, and a repair weighs the spread against the rebuilding that each rank has to do** | **3** | **8** |
| That, with gross crowding mended before any primary moves | 3 | 9 |

We had expected the last to be the best. We did not find out why it is not, and kept the simpler one. The worst cases come
when faults follow each other with no time for balancing between them.

A shard that is away from its first rank costs every run a flow, and even loads used to leave some away for good: 8 of the 20
histories ended with 11 to 21 flows for 8 ranks. They now go home
if they can change places with another, and the same test ends with one flow for each rank. A rank that joins still takes shards
from many others, so it costs up to one flow more for each shard that it takes.

A rank takes at most four shards in a round, and none while it has been late for a quarter of the last few seconds.

## The rules in full

These are the details of [the protocol](../docs/internals/protocol.md#placement), as of 0.5.0.

- If a primary is down or shed, or its copy is not sufficient, it changes places at once with a backup whose copy is. That
  backup may be late.
- Any other move begins as a **target**. The new holders copy the shard from the holder that is furthest on, while commits go
  on, and a new primary loads it into memory. Once they are current, the leader places the shard on them. Whatever a new
  holder has left over from earlier counts only after it has reread it. So does a copy that stays, if the move only drops others,
  and its holder then rereads its ledger too, as does one that takes the only copy from a draining rank.
- Targets first replace holders that are down, shed or draining, with ranks on other hosts where possible. A holder stays if nobody
  can replace it. Copies that a shard is short of are **urgent**. They are spread over as many ranks as possible, and do not queue behind
  background work. A shard's checkpoint and its log are fetched side by side.
- A silent host's ranks stay among the holders for 30 s, so that they can catch up in place, unless runs are held up, a quarter of the ranks are missing, or the loss of one more host in a blackout would leave no safe quorum. Their shards are copied meanwhile.
- When all is well, targets restore the balance. While runs wait, such moves take turns with commits. They come in rounds of at most four shards for each rank, and none for a rank that has been
  late. First the primaries are made even. Shards that began on one rank are then gathered on as few as possible, since one sender
  holds them all, and needs a flow to each of those ranks. Then each primary's backups are spread evenly over the ranks of other hosts, which will share its work if it fails.
- Each rank reports how many shards it has memory for, and loads no more. Targets make primaries only of ranks with room. No rank is shed, and a draining
  one keeps its primaries, if they fit nowhere else. The heir of a dead rank may still be given too many. It then keeps only the label of some states, and
  rebuilds their slabs from its files for each fold, as it does if they outgrow its budget for overflow. If even that does not fit, or its disk is exhausted, nothing is proposed, and its late shards
  take turns in memory until they are current, and so can be read and moved.
- The leader records a rank's long silence with `SilenceTimer`, so that the next leader need not start counting again.
- A rank deletes a copy that it no longer holds only when the new placement is published and every shard has all its copies.
  A draining rank then syncs its deletions, and retires. Any other rank also waits until no reader has pinned an older epoch of that copy, because the new
  holder has nothing from before the newest checkpoint.

Copying and loading must make progress. A rank is **stuck** if it has such work, and for 26 s none of it has come further than
ever before, whether in bytes downloaded, slabs rebuilt or epochs still to fetch. After 15 s it is given another source, if
there is one. `CopyTimer` carries this time from one leader to the next. [0.6.0 is more patient](saturation.md#the-server-that-returns).

A mesh with few shards may leave some ranks without any. They are spares.

### Shedding a rank

A rank that answers, but cannot keep up, would keep its shards late for ever. So **a rank is shed once it has been later than most
of its peers for 60% of the last 5 s,** or of the last four epochs if those take longer. This affects only progress, never an
answer. The rule is in [`shedder.cpp`](../src/coordinator/placement/shedder.cpp), and is applied ten times a second.

1. The leader lists the **delays**: each record, fold or entry of the ledger that a rank could have by now, and has not. A backup
   owes no record that its primary has not made. It is a delay, too, if one run after another is handed off because of a rank.
2. A delay between two ranks may be the fault of either. It is put down to one that is shed, silent or excused, and otherwise
   to the one that has such delays with more ranks. So a primary answers for all its late backups.
3. A rank is late while it causes an older delay than most holders do. In a study that is merely busy, none stands out.
   A rank that is stuck, or that cannot reach another at all, is late whatever the others do.
4. A rank is excused, and the time does not count, while it is rebuilding urgent copies, gaining on the study, or waiting for
   a checkpoint as its peers do too.

A shed rank gets shards again when it has answered three speed tests of its processor and disk, and its best and worst times are about those of the healthy
ranks. It stays out for at least 10 s, and twice as long after each further offence. No rank is shed unless `replicas` healthy ones
remain, and all are recalled if fewer do. While most ranks need over a second for an epoch, at most one is shed each minute.

A sender tells the leader which primaries do not answer it. If a sealed or unbuffered attempt has said so for three hedges, and nothing has been
committed meanwhile, they are shed at once, however many they are. Those that cannot be spared stay as backups, which need no link to a solver.
The fault may be the solver's, so several hosts are shed only if a sender that complains is answered by another. One that none of its primaries answers
calls other ranks to find that out. Otherwise the status names the ranks, and the attempt is fenced after the step timeout. A sender opens each link
with 9,000 bytes, so that a wrong MTU counts as a cut.
