# A ledger with snapshots

**The problem.** Every rank and coordinator kept every entry, decoded, and two states with a tree node for each attempt. With a million attempts on a mesh of no
size, a rank of 0.4.0 took 999 MB, a takeover 6.4 s, and the plan asked for 8.2 GB. The default estimator refused more than 490,000 runs.

**The floor.** Users can ask about any past attempt, and a solver that asks again must get the same outcome. So a token (8 random bytes) and a run id stay for good: about 11 bytes.

## The design

| Choice | Why | What it was chosen over |
|---|---|---|
| A snapshot keeps **every head**, at 8 bytes an entry. | Old disks, keepsakes, rivals, solvers and bookmarks all ask whether some old head is in this ledger. They get the same answer as before, so no rule of the takeover changed. | Raft's way, which believes any head from before the snapshot. It would take a rival history for a prefix. |
| An ended attempt is 16 bytes: token, run, and a **manner**, which is all the rest and is stored once. Its epoch is found by bisection. | Most attempts differ in nothing else. A reason or an owner that is unique costs its own length, and 30 to 40 bytes. | Forgetting old attempts, which the HTTP API shows. |
| Lists are in **immutable blocks**, which are also the snapshot's pieces. | The appended and published states share them, and a snapshot is made without copying them. So none is kept in memory: one is made whenever somebody is too far behind. | Two flat copies, which would come to 76 bytes a run. |
| The hash tables hold only places, and each hit is checked against the asker's own list. | So the two states can share those too. | |
| Each store condenses by itself, when its entries pass half of its snapshot, and 512 kB. | A snapshot is only another encoding of a published prefix, so nobody has to agree on one. | An operation in the ledger. |
| etcd keeps the entries since the snapshot *before* the last. | A standby that keeps up never reads a snapshot. | |

The alternatives were reasoned about, and not built. `ledger.pml` breaks if a rank condenses what is not published, or drops the later entries or its promise as it does so.
Three simulated studies in five take a snapshot every few entries, and each snapshot that is sent is compared with a replay of its entries.

## What it gains

One trial each, on a busy machine, with three ranks. The attempts were claimed and given up, but for 2,000 real runs in `scripts/bench long-ledger`. **A million counted runs have not been tried.**
With `--counted 100000`, on seven cores at a load of about 80, a rank took 112 MB, a coordinator 159 MB and the ledger's file 17 MB, and a takeover 2.2 s.

| A million attempts | A rank, of which 37 MB is the program | A coordinator | Takeover | Restart | Planned for a rank | etcd's peak |
|---|---|---|---|---|---|---|
| 0.4.0 | 999 MB | 1,134 MB | 6.4 s | 8.0 s | 8.2 GB | not measured |
| A snapshot as one frame, when the entries pass a quarter of it | 142 MB | 177 MB | 1.0 s | 2.3 s | | 1.4 GB |
| **A frame for each piece, scrubbed 1 MB at a time; at a half** | 103 MB | 154 MB | 1.4 s | 2.3 s | 433 MB | 0.93 GB |

The wrong guess was that buffers of 16 MB, freed at once, would cost nothing at rest. Without them a rank takes 40 MB less, presumably because each thread's arena kept one.

The plan allows for a slow study, in which each run has an epoch and three entries to itself: 72 bytes of snapshot, where the benchmark has 16. It does not count unique reasons or owners.

**Next.** etcd keeps its last 5,000 writes in memory, snapshots included, and `GOGC=300` multiplies them. Keying the pieces by their checksums would write each only once.
A snapshot travels as one message, so a leader that sends one to hundreds of ranks at once needs a copy for each. The leader encodes etcd's snapshot on its loop.

## Counting a million runs

A marker's word has 30 bits for its count, its slack and its place within the slack. Studies that plan up to 490,000 runs keep their layouts. Above that the count takes 20 bits. These are mean errors in
percentile points, after a million runs, over 32 cells of each of 14 families. No bound was broken.

| Bits of the slack's exponent and mantissa, and of the place | Counts to | Random order | Order of completion | Sorted | Adversarial |
|---|---|---|---|---|---|
| 5, 2, 3 | 1,048,575 | 0.052 | 0.058 | 0.27 | 4.3 |
| 5, 3, 2 | 1,048,575 | 0.027 | 0.035 | 0.28 | 3.7 |
| **4, 4, 2** | 1,015,000 | 0.014 | 0.019 | 0.29 | 3.6 |

## What a tester who had not written it found

An edit that was cut short left its draft, and no store then took a snapshot again. Now only a draft that is still arriving puts them off.

Nothing else broke. On real processes, 56,000 attempts stayed as they were through old, empty, cut and damaged files, a wiped etcd and killed leaders.
Shorter histories came through a restore, full disks and an upgrade from 0.4.0.
