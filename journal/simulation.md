# Proving it: two models and a seeded simulation

**Problem.** The promises must hold through faults that last milliseconds and combine rarely. Tests
on real processes try a few dozen such combinations a minute, and cannot replay one.
[docs/internals/testing.md](../docs/internals/testing.md) describes what was built. This is why, and what it found.

## What the model found

Before any coordinator existed, `ledger.pml` broke the takeover in four ways. Each needs an etcd that
forgets and one lost disk.

| Counterexample | Outcome |
|---|---|
| A rank promises the new leader, loses its disk, and then marks for the old one. | Mended: marks count only once the process is enlisted, which takes an etcd write. |
| Of four voters, two promise a term. One loses its disk, a lower term publishes, and the higher term's entry later wins. | Mended: a takeover needs a quorum of answers too. |
| etcd goes back to a sleeping leader's key, and a voter has lost its promise. | Mended with a clock: a leader resigns when its lease has gone unrenewed. We [later](quorums-of-few.md) took the alternative, and doubt unvouched marks. |
| Of two voters, one is replaced and the other loses its disk. | At first left as a stated limit, which was wrong. [Now mended](quorums-of-few.md). |

The searches that pass have 0.5 to 1.9 million states, and took 8 to 13 s each. Four ranks with a move,
or with three elections, did not finish in the 25 s that we allowed, so the mend for four voters is shown
to be needed but is searched exhaustively only without them.

## What the simulation found

| Bug | Found by | Mend |
|---|---|---|
| One flipped bit in a log header cost every later record in the file, but only at the next restart. Until then the rank counted as a good copy. | 12 of the first 2,000 seeds | Recovery searches on for the next header. |
| The marks were never scrubbed. | Reading, after the first | They are reread every 30 s. |
| After the leader's machine died, clients and ranks kept calling it. Over 300 seeds the next acknowledgment took 5.8 s at the median and 12.0 s at p99. | A failover scenario | A silent leader is shunned: 3.1 s and 3.5 s. |
| A slow rank was never recalled, so with another rank dead, commits waited for it to recover. | A last fault that never heals | It is recalled when too few others remain. |
| A takeover preferred a higher term's ledger that fell short of the witness, and then refused for ever. | 1 seed in 2,400 | Reaching the witness comes first. |
| Of a record stored twice, only the last copy was used, even when damaged. | Inferred from one seed's trace | Either will do. |
| A crash left the probe's file behind. | The check of disks at rest | It is removed on start. |
| Patience with slow ranks grew with the wait that it was timing, so two ranks that could not talk stalled commits for ever. | A scenario, minutes after the change | Only waits that have ended count. |

The fifth also showed a second story that defeats three voters with three replicas, since
mended too. Thinking through the limits showed that nothing could replace a dead machine whose vote a
takeover needs; hence `quorra server --replace`. ThreadSanitizer's slowness exposed one more, on real
processes: a sole etcd member killed during its first start did not elect itself, and was restarted on
the same data for a minute. Data that has never served is now wiped after the first 20 s.

## Making it able to fail

- **Faults follow messages,** not the clock, because a commit is a burst of a few milliseconds. Each
  seed uses only a few kinds of fault.
- **Wrong guess: that mixed random faults would reach the takeover's corners.** With the doubt about
  old disks removed, 2,400 seeds showed nothing stale. Adding a compound fault (leave a rank behind,
  turn etcd and a disk back, cut off the ranks that remember) was not enough either. With some seeds
  given mostly to it, and the witness held back, seed 36 caught it.
- Likewise, the read proof is only needed when a leader's clock stops. Once some seeds did that, its
  removal was caught by seed 2, and that of the echoes alone by seed 46.

We removed 22 rules from the code, one at a time, and ran 600 or 2,400 seeds and the scenarios.

| Caught by | Rules |
|---|---|
| Seeds (12) | four syncs, dropping the cache in recovery, section checksums, keeping a copy until the move is published, waiting for backups, outcomes only from the published ledger, the read proof, its echoes, vouching |
| Scenarios only (6) | promises, the witness, resigning by the clock, the old voters' quorum; and, with scenarios written because nothing caught them, forgiving silence during an outage and rechecking copies just before publishing |
| The models only (3) | enlisting, asking earlier voters, checkpointing only the published |
| Nothing (1) | asking etcd before a read, which [later rules](quorums-of-few.md) made redundant; it [now](weakened-tests.md) has a scenario |

Those later rules were removed in the same way, and scenarios catch each: a quorum of at least
`replicas`, doubt about unvouched marks and about unvouched promises, vouched echoes, the roll call,
votes only from a process's own `Enlist` on, and arbiters.

## Where the test was wrong

The simulation must stay within the faults that the protocol tolerates, and its count of them was
corrected after failing seeds.

- It lost a second disk once one voter knew that the first was no longer needed. Now all must know.
- It forgave a former voter's old disk at once, and so let two disks go back with two replicas.
- It made etcd forget, at the last cold start, while the only ledger on disk had unscrubbed damage. It
  now first requires the whole ledger on disk.
- It forgave a flipped bit at once if the record's epoch was decided but not yet marked, and then lost
  the other copy too (seed 1006255). That seed means to lose too many disks. The study still stops, with
  nothing acknowledged, and names what it needs; the checker now accepts that. At first every harmed
  disk then counted as lost for a second, which also ruled out tolerable losses in quick succession.
  Now only one whose process lived through the harm does.
- A slow rank's job could be delayed by up to 200 s, so the fault went on after faults had ended (1 seed
  in 10,000). Each of a job's two delays is now at most 50 s, which is still longer than any storm.
  That seed, 2006628, also showed that a move could wait 127 s for its new primary to load, and was
  never given up. Moves [now have a deadline](failover.md#a-move-hangs).
- It forgave a destroyed rank that no rank's ledger named as a voter, though an entry that only etcd had did.
  With one replica the study then stopped, as it may, and that was taken for a hang. It then read etcd's too,
  which excused too much and was [reverted](weakened-tests.md).
- Its contacts dropped coordinators that the leader had not listed yet. Real supervisors list them all.
- It met the two-voter limit above, as the model had. That was the system's fault, and for a while we
  wrongly had the seeds avoid it. They no longer do.

One check was narrowed. In 2 of 10,000 seeds, a solver was started for a run that had already been
counted, a leader whose clock had stopped admitted it, and the true leader refused it. The checker
called that a lost run. Attempts that start after their run was counted were made exempt, and must
[now](weakened-tests.md) be refused for that very reason. Seed 1874 failed in the same way, and its trace is the same up to the
refusal, before and after. The system did not change. It admits from the decided ledger, so an etcd
that forgets can take an admission back, as [the protocol](../docs/internals/protocol.md#attempts) now says.

## A study that was founded twice

Two later seeds, of about 100,000, found one defect. A leader may found a study only while the high-water mark is 0, but the mark
was raised up to 250 ms after the first entries were published. If the leader died in that time, etcd forgot, and enough empty ranks
answered before the one that remembered, the study began again. A scenario lost an acknowledged run that way, with only one disk lost.
The first publication now waits for the mark. Raising it before the founding was not tried, since a founding that then
failed could never be repeated. One gap is left: if the first to publish is a leader on a host with its own directory, the mark
of the founder's host still trails.

That change moved the timing of every scenario, and two failed.

- **Disks under slow checkpoints** peaked at 2.13 times the usual size, where 2 is allowed. The test had passed by luck: two of six seeds were
  over. Commits waited for a late checkpoint, but nothing waited for a late deletion. A shard's next checkpoint now does, and the
  worst of the six is 1.94.
- **A repaired disk** held 14,400 bytes where 14,336 were allowed. This was the checker's fault. It sized the allowance by the runs
  that a reader had been shown, which in that scenario was none of the eight. Seeds have always shown them all by then.
  The disk had held 9,600 bytes. A log file with one sound record in it stays until the next checkpoint, beside the records that are fetched again.
  Of 200 seeds, 9 were over the old allowance, and 11 without the change of timing. In none did a damaged file outlast 32 more runs.
  We first sized every allowance by the ledger's runs, which made this one seven times as large and loosened seven other scenarios, so we took that back.
  This scenario alone now shows the checker its ledger, and has a bound of its own: a repair may add no more than the damaged disk held.

## Cost

A seed is about 27 simulated seconds and takes about 60 ms of one core. The profile is flat, led by
`malloc`. Under sanitizers it takes 0.8 s, with the vector kernel left unoptimised: at `-O1` that one
file had not compiled after five minutes, and at `-O0` it takes under 100 s on a busy machine.

## Sanitizers on real processes

Each run was of 36 system tests, and each passed 35. ThreadSanitizer's one report was the standard
library's uninstrumented count of references to an exception, now suppressed; its failed test was the
etcd bug above. Address and UndefinedBehavior sanitizers reported nothing. Their failed test found two
nodes still present just after `quorra run` had returned. We suspect the leak check at exit, but have
not shown it.

## What the checker checks

These are the details of [the simulation](../docs/internals/testing.md#the-simulation), as of 0.5.0. One seed picks the study, its values, budgets and load, and its faults:

- **Processes** are killed, paused or slowed, crash halfway through a write, or lose power.
- **The network** delays and repeats frames, resets or silences links, and is cut in one direction or both.
- **Disks** drop or tear unsynced writes, come back empty or old, fill up, fail and flip bits, singly or a host at a time.
- **etcd** is unavailable, loses answers, applies writes late, and forgets.
- **Ranks and hosts** join, drain or are destroyed, and `replicas` is raised and lowered.

A `Checker`, which shares no state with the nodes, records what clients do and are told. A failure names the promise that was broken.

| Promise | How it is checked |
|---|---|
| bit for bit | Every answer equals the scalar estimator's, given the manifest's attempts. No two attempts send the same values. |
| durable when shown | When an epoch is first acknowledged, `replicas` disks have synced each shard of every run so far. |
| exactly once, only whole runs count, one manifest | Each manifest extends the last, and lists only sealed attempts, one for each run. |
| stable outcomes, never stale | Nothing contradicts, or is older than, what anyone had been told before it was asked for. |
| no run is lost to a server | An admitted attempt is refused only if it is unbuffered, a duplicate or on another mesh, or if its own machine was at fault. |
| a duplicate is told so | An attempt that starts after its run was counted is told the epoch that counted it. |
| one mesh | All counted attempts that gave a fingerprint are on one mesh. |
| one ledger | Each snapshot is what its entries add up to. |
| bounded staging | Each rank stages no more than its budget. |
| progress | When the faults stop, the study ends within 240 s, apart from time in which the servers can only wait for a solver. After one node is lost for good, an acknowledgment comes within 10 s, or a hedge and 2 s if its share can be handed off. |
| bounded and replicated at rest | In the end every shard has exactly `replicas` holders, on as many hosts as possible, and no disk has much more than its shards' files. |
