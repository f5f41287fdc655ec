# Lockgate with its stated error

**The question: at full volume, with `error = 2`, do the guard rails hold while whole machines fail?**

One machine holds two ranks' share. Its trials left these open:

- `paced --error 2` [fell behind](paced-profile.md#beside-040-on-an-idle-machine) on one shared disk. Does a rank with a disk and two cores of its own keep the pace?
- Host faults cost about a second on loopback, with small shards. What do they cost when each lost primary has gigabytes to load and replay, and copies cross a real network?
- Is the plan's memory enough on a machine that has no more, with checkpoints in its page cache?

## Rehearsals

The smallest cluster that shows these takes eight ranks' share: `bench/machines/sixth.toml`. Its machines have about 20 GB of disk, so there are 16 ranks of half the size,
each on 2 cores and 8 GB. The whole study would have 96 of them, each with the same load.

### The first

It ran once, on `a1d23269`: 27 shared virtual machines with 90 cores, whose network is a tunnel that takes their own processor time. There were 1,000 five-minute runs of 11 solver ranks, 300 at once, and 46 attempts died halfway.
All counted once. All 5,403 answers passed the audit, and no cell was outside its error.

| | Measured | Bar |
|---|---|---|
| Solvers' time lost | 0.59% | 1% |
| Wait for the acknowledgment: p50, p99 | 0.43 s, **5.9 s**; 3.1 s away from faults | 3 s |
| The longest wait | **8.5 s** | 5 s |
| A whole map: p50, p99 | 0.36 s, **6.4 s**; 7 were refused | 2 s |
| A rank's peak | 4.3 GB, where the plan's least is 5.1 | 6.7 GB |
| Server CPU | 49 ns a value, recovery and viewers included | |

| Fault | Longest wait, s |
|---|---|
| A link slowed to 50 Mbit/s for 45 s | 8.5 |
| A machine cut off for 30 s | 4.3 |
| A rank's programs killed silently; its disk lost no writes | 1.5 |
| A machine destroyed | 5.8 |
| The leader's machine lost power, and its unsynced writes | 3.7 |
| A join; a drain | 1.8; 1.5 |

So the ranks keep the pace, at 27% of their machines, and memory is no worry. What it found:

- **A healthy heir was shed.** It had inherited two shards from the slow rank, where the others had one. It was excused while it loaded them, but not while it worked off what had piled up meanwhile. Four seconds later
  its 18 shards moved, and that caused the longest wait. An heir now has as long to catch up as it took to rebuild, up to 15 s.
- **Maps wait for the heirs' loads.** A shard loads in 1.2 s on an idle machine, and took up to 11.5 s here. Those machines were 99% busy, half of it in the tunnel, with the lost rank's 32 copies. Loads have the lowest priority.
  We left that, since acknowledgments would pay for a higher one, and among 96 ranks each heir copies a quarter as much.
- **Single acknowledgments take 2.4 to 3.8 s with no fault.** Around run 130 the ranks were also writing twice as much as usual, so we suspect checkpoints that fall together.

### The second

Its questions: is the heir now spared, do the day's changes to staging, fetching and the ledger hold on a real network, and is a third core for each rank enough for the bars?

It ran once, on `d5584f36` with the record of hosts' directories. The ranks had 3 cores and 12 GB. It had the first five faults, and was stopped at 564 runs. None was lost, all 2,666 answers passed, and no cell was outside its error.
Code and machines both changed, so we cannot say what each gave.

| | First | Second | Bar |
|---|---|---|---|
| Solvers' time lost | 0.59% | 0.52% | 1% |
| Acknowledgment p99; away from faults | 5.9 s; 3.1 s | **3.2 s;** 1.5 s | 3 s |
| Longest wait: slow link, cut, silent kill, destroyed, leader | 8.5, 4.3, 1.5, 5.8, 3.7 s | 3.7, 3.0, **7.0, 5.2,** 3.6 s | 5 s |
| A whole map, p99; refused | 6.4 s; 7 | **6.8 s;** 1 | 2 s |
| Healthy ranks shed | 1 | 0 | |
| A rank's peak | up to 4.3 GB | **6.3 to 8.5 GB** | 6.7 GB |
| Server CPU, ns a value | 49 | 43 | |

- **The ranks' memory grew by about one state.** They had begun to keep the last epoch that was shown, in any spare room, and here viewers never stop. Large ranks no longer do. That cause is inferred from the code, and the mend has not been measured at this size.
- **The wait of 7 s is unexplained.** It came 53 s after the kill, while the returned rank loaded four shards at once, and no shard was late. All three waits of over 5 s were on one solver machine, which may itself have stalled.

## For the whole study

Faults took half of the second rehearsal, and would take a tenth of the whole study, so its percentiles should be lower. But a map is six times as large, and took 0.36 s here with no fault. Expect to miss that bar, and perhaps the longest wait.
It needs 97 servers of 3 cores, 36 solver machines of 8, three heads and a viewer: about 590 cores for 85 minutes, of which the last retries take ten. A rank's files reached 20.5 GB of its 24. The disk that can really lose writes holds only 8 GB, so only a head can have a true power loss.

The rehearsals' values were independent of a run's time, so their largest floods did not finish last. The spillway's do, but half of its cells are dry, which would halve the load.
So the whole study takes a new family, `river`: every cell is wet, a run's values rise together with its flood, and a larger flood takes longer.

## The first try stalled

It ran on `b6a69b01`, with 96 ranks on 137 machines, and we gave it up after 20 minutes and 566 runs. We took none of the planned faults, and checked none of its answers.

**With no fault, runs waited for up to 36 s.** The ranks were under half busy, and used 3.5 of their 12 GB, but each staged only 7 runs. A run of 3.84 GB takes about 5 s to leave its machine,
and holds a slot on every rank meanwhile. So seven slots gave barely a run a second, and a queue that had formed never cleared. The rehearsals' runs were a sixth as large, and hid this.

- We first blamed the slots that [staging lends](rank-memory.md#meeting-the-bar) to long epochs. None were lent. The budget itself was 8 slots, because room for retries came before all further staging.
- Our first mend gave staging all that retries did not need. **We put it on the cluster without working out its figure, and it changed nothing:** the room for retries was their worst case, which is more than any such machine has.
- Now that room is an eighth of the spare memory, and twice what retries have really taken. Staging gives way as they take more. A rank of the second try staged 21 runs.

**Then we killed all 96 ranks at once, to restart them on that first mend, and the study did not recover.** Each needed 10 s to scan its files and 45 s to load its shards. Meanwhile some solver was always failing
to hear from each busy rank, so the leader shed about half of them as out of reach. Their heirs had to load in turn, and were shed next. In five minutes 17 runs counted. The solvers' machines began to swap, which made it worse.
The rest of the budget would not have finished the study, so we gave the machines back, and changed the shedding in haste. A simulation later showed that [this change made it worse](shedding-storm.md), and it has been replaced.

## The second try

The question was still open, and the budget left allowed 80 ranks.
It ran to its end in 82 minutes, on `ecdf2193` and 119 machines. `bench/results/lockgate.json` at `dea97ece` has every figure.

| | Measured | Bar |
|---|---|---|
| Runs counted once; answers checked | 4,000; 14,212 | |
| Runs lost, wrong answers, cells outside their error | 0 | 0 |
| Solvers' time lost | **1.73%** | 1% |
| Wait for the acknowledgment: p50, p99 | 0.57 s, **7.2 s** | 3 s |
| The longest wait | **15.2 s** | 5 s |
| A whole map from the ranks: p50, p99 | 1.2 s, **3.0 s** | 2 s |
| The same through a coordinator | 2.3 s, **5.0 s** | |
| The peak memory of 80 ranks, added up | 506 GB | 640 GB |

| Fault | Longest wait |
|---|---|
| A link slowed to 50 Mbit/s for 45 s | **9.1 s** |
| A machine cut off for 30 s | **5.9 s** |
| A rank's programs killed silently; its disk lost no writes | **11.1 s** |
| A machine destroyed; another lost by accident | 2.6 s; 4.3 s |
| The leader's machine lost power, and its unsynced writes | 4.1 s |
| A join; a drain | **5.7 s;** 3.7 s |

**The answer: the promises about data hold, and the bars for time do not.**
The ranks were 27% busy, and took 21 ns a value. No cell overflowed, though the largest floods finished last.

We looked into the 79 waits of over 5 s among the first 3,606 runs:

- **38 came within 45 s, near run 150, with no fault.** A healthy rank had been late, and was shed just as the first runs' finishes came thickest. Another had been shed a minute before. The machines
  of the first try lost up to a tenth of their time to their hosts, so it may really have been slow.
- **Most of the other 41 were runs that had not been sent in time.** Their machines sent 3 to 12 GB during the wait, at about 700 MB/s, while later runs passed them. They often came in pairs from one machine.
  A run gets its slot at most 20 s before it should end, which leaves little room for a wrong forecast or a shared link. We did not find out which it was.

Lost time was 1.26% in `send`, 0.31% in `finish` and 0.16% in `attach`. A run's 64 ranks are threads on a machine of 8 cores, and each step is charged its slowest rank's time, so we suspect that much of
`send` is waiting for a core. The rehearsals, with 11 ranks, lost a third as much. That is not proved.

A map from the ranks never took much under 0.9 s: it is 160 MB through one tunnel and a pipe. None was refused, even when machines were lost.

To try next: more slots, since a slot is planned at nearly seven times its values and every rank had 5 GB to spare; and more patience with a late rank in a study's first few hundred runs.
