# A million short runs through the launcher

[The evidence page](../docs/evidence/swarm.md) has the present figures. This page says what set the rate at each step.
All figures come from one virtual machine of 32 cores that others kept busy, at a load of 20 to 340, and most from one trial. So trust the causes more than the rates.

## The problem

Swarm needs 167 runs a second. With a table of a million rows, 200 runs at once and every process on four cores, the launcher started 112 a second. The first run came after 13.6 s.

## The floor

A run of 2,048 cells and 4 steps cost 26 ms of CPU at a load of 20, and about 30 ms at a load of 200.

| Who | ms a run | On what |
|---|---|---|
| The solver | 14 | About 4 for its key exchange, 3.5 to start OpenSSL, 3.3 to look at dead ends in `finish`, and 1.2 to load its libraries |
| The launcher | 5.5 | 4.5 to prepare the attempt, on its only thread |
| The leader | 4.5 | Three quarters for the key exchange, in the P-384 that the machine's OpenSSL prefers |
| Two ranks and etcd | 2.2 | |

A process, OpenSSL's start, one key exchange and a share of a commit come to about 14 ms. So four cores could at best give 285 runs a second here, and gave at most 150 at the present cost.
With more cores for the solvers, the limit is the launcher's one thread, and the leader needs a core for every 220 runs a second.

## What each change gained

These were tried on the Swarm study itself, which was stopped and resumed on each new build. The servers and the launcher had four cores, and the solvers ran elsewhere.

| Step | What the launcher's thread was doing | Runs a second |
|---|---|---|
| Before, with about 2,500 runs under way | It computed for 40% of the time, and waited for the servers for 23%. The search for a free slot took a tenth of its CPU. | 90 to 105 |
| It claims 500 runs at once, and not 128. The leader appends an entry as soon as 32 operations wait. Slots are counted, and 16 threads write the attempts' notes. | It waited for the collector, as soon as others kept the disk busy. | 135, and then 10 |
| The runs that end together share one sync of their logs. | It waited for one attempt's plan and tree after another's. | 130 to 160, with about 3,500 under way |
| The runs last up to 1 s, and a few hundred are under way. | The same. | 180 |
| The study is moved into memory, since others' writes had cut the rate to 40. | The same. | 160 to 230, on three cores |
| Plans and trees are made side by side too. | It waited for a core. | 175 to 240 on three cores, and 280 to 320 on four |

The four changes of the second row were not timed apart. The last row's gain is not separate from that of the fourth core, since the older build was not run on four cores in memory.

**One sync for each run.** A gathered log was synced under a lock before its file was removed. So the study could do no more runs than the disk did syncs, and those took 24 to 190 ms on the busy disk. No quiet trial had shown this.
Now one sync serves all that was written before it began, and the collector has a task for every four runs that go at once, up to 128.

**Side by side.** The launcher holds one mutex while it approves the model, compares a plan with it, and confirms it. It lets go while it lists folders and writes the tree.
That opens a race: one attempt sees an edit and is refused, and its look then satisfies another attempt that has copied the edited file. So an attempt is refused, at no cost to its run, if any other saw a new model while it was out of turn.
Without that check, a unit test gave the edited script to about 30 of its 160 attempts. A study that uses `{slot}` is still prepared one attempt at a time, since a slot is known only when the job before has started.

| Other ways, weighed by argument | Why not |
|---|---|
| A whole `WorkDirs` for each thread, as each further launcher has | Each would learn by a lost attempt of its own what a run had missed, and would clear away the others' spare trees. |
| One plan for many attempts | A parameter may name a file, so the plan depends on the row. |
| Claiming the next runs while these are prepared | After the second row, the launcher waited for the servers only 5 to 16% of the time. |
| Handing solvers a key to resume with, in place of the exchange | It would save about 8 ms of the 26. But a key that should exist only in memory would be in each job's environment, or in its script on the shared disk. |

## The table's way into etcd

From the founding of the study to the launcher's start took 12 s, nearly all in etcd's JSON gateway. We sent it 15 values of 768 KiB, and scaled its CPU time to 45 MB:

| Request | CPU, s |
|---|---|
| A put inside a transaction | 4.5 |
| A plain put | 2.4 |
| A read | 0.6 |

The gateway seems to parse a value again for each object around it. So a large entry is now put first, without conditions, under a name that has its checksum. The transaction that moves the head only names it.
Values of over 8 kB are also deflated, which more than halves a table of numbers. The same stretch then took 4.3 s with the study in memory, and still 13 s on a disk that others had saturated. The two changes were not timed apart, and the first costs each such entry one more sync.

The leader and the ranks also used to write a snapshot as soon as the table was in, since 45 MB of entries had gathered. That saved no room, so a snapshot now waits until the log is half as large again as the definition.

Sending the parts side by side would gain nothing, since etcd runs on one core. Keeping only digests in etcd would save the rest, but a new leader whose directory had an older table would then have to treat etcd as lost.

## The first run, again

This section and the next were measured on another virtual machine, with 32 AMD EPYC cores. On six cores, at a load of 25 to 60, the first run came after 7.9 to 11 s. We sampled every process of a start, with its stacks. The 9.6 s of that trial were:

| Stretch | s | On what |
|---|---|---|
| `quorra run`, until the supervisor starts | 2.4 | 0.6 to check and parse the table. Most of the rest was fresh memory: each buffer of 45 MB is mapped anew, and each of its pages faults. |
| The supervisor and the nodes start | 1.0 | Each parses the table, and the leader takes a digest of its rows. |
| The table goes into the ledger | 3.1 | 0.7 to take that digest again. Then each piece is deflated and put into etcd, one after another. |
| `quorra run` stores the ledger's answer | 1.3 | It wrote the directory's `definition` and its spare twice more, and read them back. |
| The launcher, until a run counts | 1.8 | It parses the table, and takes 0.4 s to queue a million runs. |

| Change | CPU time before and after, in one profile of each |
|---|---|
| The digest of the rows is taken without a string and an `Encoder` for each value. It is the same number. | 0.9 and under 0.3 s in the leader |
| A file is compared with what would be written through a small buffer. The `definition` is encoded into room that fits, and a process remembers the one that it wrote. | 2.6 and 2.0 s in `quorra run`, apart from its parsing |
| A plain decimal is known to be a real number without being converted. | 0.31 and 0.17 s to parse the table in `quorra run`. Every node runs the same code. |

In five alternate trials of each build, the first run came after 7.9, 8.1, 9.2, 9.8 and 8.8 s before, and 7.9, 7.8, 7.6, 7.0 and 7.9 s after. A resumed study gained nothing: 4.2 to 5.1 s before, and 4.5 to 5.0 s after.
The earlier figures of 9 to 23 s were taken on three or four busier cores of the Xeon machine, so most of the way down from them is not these changes' doing.

## The rate, with more cores

With the solvers included, the rate had only been measured on three or four busy Xeon cores. With no change to the launcher, it is about 200 runs a second on six shared cores, and about 280 when it may use all 32. We timed the launcher's loop, with 20,000 rows and 32 cores, at 363 runs a second:

| The loop waits for | Share of its time |
|---|---|
| Sixteen attempts to be prepared, side by side | 63% |
| Their jobs to start | 16% |
| The collector to take the ended jobs | 9% |
| The servers, for claims and news | 9% |

- **Failed: batches of 64 attempts for the same 16 threads,** so that the loop waits less often for the slowest. On six cores they gave 181, 192 and 228 runs a second, against 251, 189 and 158. On 32 they gave 303 and 299, against 363 and 52. We kept 16.
- In that trial of 52 a second, the launcher's loop was all but idle, and `finish` took 0.43 s where it usually takes 0.08. We suspect others' writes to the disk, but did not show it.
- **Below a busy `/tmp`** a tree had about 180 entries and not 72, and six cores gave 137 to 163 runs a second. In memory they gave 230.
- No one function is worth mending. The launcher spends 5 to 15 ms on a run, mostly in the kernel, on paths and new inodes. The largest single cost, about a fifth on this ext4, is the search for an inode that was not deleted lately.

## What is left

- **The first start** spends 3 s of its 7 putting the table into etcd, since the leader deflates, sends and awaits one piece at a time. It still parses the table in four processes, one after another, and writes the `definition` and its spare four times.
- **A leader that is killed comes back too soon.** Its supervisor restarts it within 0.2 s, and it wins the election again. It then reads the whole ledger from etcd, which took 1.7 to 7.9 s, while a standby had read nearly all of it.
  A coordinator that has read nothing should let such a standby go first.
- **One unnamed file beside the study file costs a fifth of the rate,** since each job then gets [a watcher](job-watcher.md#what-a-watcher-costs).
- **Each run under way costs the servers something.** With 3,500 under way, each rank took 0.4 of a core, and with 300 it took 0.17, at a similar rate. About half of a rank's time then went to passes over all its senders, and a fifth to sending, which is mostly heartbeats.
- **A busy folder above the project** still costs every tree a change for each entry that comes or goes.

## Wrong guesses

- That solvers in the idle scheduling class would take only spare time. The kernel gave each session an equal share, and each job has a session of its own.
- That the first trial on NFS had found a fault in [handed-on trees](handed-on-trees.md). It had, but only for [one NFSv4 client with two mounts](../docs/evidence/swarm.md#on-a-real-nfs).
- That a guest under plain emulation would do. Its key exchanges outlasted the calls to etcd. With a clock that counts instructions, it behaves as one slow core.
