# Lockgate on three servers

**The question: can three servers of 8 cores and 32 GB take Lockgate's billion values a second over a real network, and can two of them while the third is away?**

[The whole study](where-the-time-goes.md) ran on 44 small servers, so each loop carried a fifteenth of what it would on three. One machine cannot answer this, because loopback charges
the network's work to the sender, and its three servers would share a disk. The machines that we can borrow have 24 GB of disk, so the study has a twentieth of the cells, at twenty times the pace.
That gives each server its true values, bytes and counting each second, and twenty times its true commits and connections.

## Three trials

Each server had one rank, a coordinator and an etcd member. The values were `valley`, at 1 cm, with 300 runs at once, of which one in twenty died. Four viewers had the page open, and a whole map was read every 2 s.
Each trial was stopped early. None lost a run or gave a wrong answer, in 17,571 runs and 4,231 answers.

| | First | Second | Third |
|---|---|---|---|
| Commit | `48d7a039` | `cb94b0cb` | `cb94b0cb` |
| Cells; a run's mean time | 400,000; 15 s | the same | 250,000; 8 s |
| Faults | none | none | a server lost for 120 s, and later all killed |
| It took, for so many runs | 319 s, 3,440 | 483 s, 6,193 | 573 s, 7,938 |
| The limit, at Lockgate's 0.94 billion values a second | 176 s | 316 s | 253 s |
| Runs acknowledged: half, 90%, the last | 168, 290, 319 s | 261, 430, 483 s | 197, 515, 573 s |
| The acknowledgment: p50, p99, longest | 1.9, 31, 35 s | 1.5, 12, 13 s | 7.4, 87, 89 s |
| Ranks shed | 4 | 1 | 4 |
| The servers' processor time, ns a value, viewers included | 6.9 | 5.3 | 6.7 |
| Their memory, added up | 4.7 GB | 4.6 GB | 4.7 GB |
| Their cores up to 90%: programs, kernel, waiting for the disk, taken by their hosts, idle | 12, 17, 8, 8, 55% | 11, 17, 6, 11, 55% | 9, 14, 5, 14, 58% |
| A rank's loop, in cores; its disk's busy share | 0.32; 39% | 0.27; 39% | 0.24; 33% |

The last runs were last because they had started last. Between the first two trials, [saturation](saturation.md), [reads](binned-reads.md) and [the write path](binned-write-path.md) all changed, so we cannot say what each gave.

**A wrong guess.** We first blamed the servers for the 13 runs a second of the first two trials. But fewer than 300 runs were often going, because each solver machine started at most about two a second.
With four more machines, the second trial reached 16 a second. The harness now starts several runs at once.

## What they showed

1. **Three servers have the processors and the disks for Lockgate, but these machines did not hold its pace.** In the third trial's first three minutes, they took 0.84 billion values a second while no host took over 20% of a server's time.
   Otherwise, which was over half of the time, they took 0.44 billion. Their cores were mostly idle then. We suppose that the tunnel, which takes a core of each machine, was the limit, but did not measure it alone.
2. **Losing one of three servers all but stopped the acknowledgments for 70 s.** Two thirds of the shards were left with one copy, so their second copies were handoffs, which reached [their greatest number](saturation.md#one-of-three-servers-is-lost) in ten seconds.
   The study then waited until each survivor had copied 4.5 GB. At full size each would copy thirty times as much. With 44 servers the same fault cost 2.6 s, since the work was spread over 43.
3. **The return was slow too.** The server had lost all its shards by then, and took three minutes to get nearly all of them back. Ranks were shed four times from its return on, for waits that the repair itself had caused.
4. **Killing every server at once** stopped the acknowledgments for 6.3 s, of which about 2 s passed before they were started.

The page cache was not capped, but was under 2 GB whenever we looked, since ranks read and write their large files directly.

## With room for the handoffs

**The next question: now that a keeper takes 131,072 handoffs, do two real servers go on acknowledging while the third is away, and does the study outlive its launcher's machine?**
One machine showed both, but its survivors shared a disk and had no network to fill.

Both trials below had 250,000 cells, runs of about 8 s, and twelve solver machines. One server was killed after 110 s, and booted 90 s later.

**The fourth trial did not stall, but never recovered.** Five minutes after the return, shards were still late, and each keeper held about 4 GB of handoffs. Its machines' hosts began to take 40 to 60% of their time soon after the loss,
which made round trips of 50 to 100 ms, and showed two faults. The leader [looked through every handoff](saturation.md#one-of-three-servers-is-lost) at each event, so its loop took five times as long for a seventh of the runs.
A late rank [fetched only eight handoffs at a time](many-handoffs.md), and from the other survivor, although it held them itself.

**The question after those mends: does the returning server now catch up?** One machine has no latency to fetch handoffs through, and its return took only 4 s. The fifth trial also killed all three servers at once.

| | Fourth | Fifth |
|---|---|---|
| Commit | `b932baa4` | `a59e67d1` |
| It took, for so many runs | 504 s, 4,677, and was stopped | 686 s, all 12,000 |
| The limit, at 0.94 billion values a second | 149 s | 383 s |
| Runs acknowledged: half, 90%, the last | 100, 426, 504 s | 393, 619, 686 s |
| Billion values a second: before the loss; after it; at the end | 0.81; 0.35; 0.13 | 0.46; 0.46; 0.63 |
| The acknowledgment: p50, p99, longest | 3.7, 95, 97 s | 5.9, 28, 34 s |
| The longest pause in acknowledgments after the loss; after the return | 3.3 s; 18 s | 11.3 s; 5.6 s |
| Handoffs gone, after the return | never | about 150 s |
| The leader's loop during the repair, in cores | 0.2 to 0.5 | 0.14 to 0.17 |
| The servers' processor time, ns a value | 9.1 | 6.2 |
| Their cores up to 90%: programs, kernel, waiting for the disk, taken by their hosts, idle | 8, 11, 3, 23, 55% | 11, 18, 6, 15, 51% |

Neither lost a run, gave a wrong answer, or shed a rank. The last runs were last because they had started last.
**The two trials had different machines and different luck, so they do not say how much the mends gave.** The fifth was slower before the loss, and its hosts took less after it.

What stands in the way is not settled. Half of the cores were idle, no rank's loop passed half a core, and the disks were busy for 41% of the time. An epoch took about a second, and had 18 runs.
The rate followed the time that the hosts took, so only machines of our own would show Quorra's limit.

**The launcher's machine.** On `b932baa4`, three such machines ran 600 runs of 3 s through `quorra run`. We destroyed the machine that had the launcher, the leader and a rank, at run 299.
Both other hosts started a stand-in, and one gave way to the other. Runs counted again within about 21 s, the 24 that had died were run again, and `maps.nc` was written. We did not check its values.

## From 3 to 24 servers

**The second question: does throughput grow with the servers, now that they receive codes?** On one machine the ranks would share a disk, a memory bus and their solvers' cores.
So 3 and then 24 machines of one core each hold 100,000 cells apiece, and the solvers take no time.

| One trial each, of 900 runs on `cb94b0cb` | 3 servers | 24 servers |
|---|---|---|
| Values a second, for each server | 109 million | 78 million, which is **72% of linear** (bar 85%) |
| The ranks' processor time, ns a value | 2.8 | 3.2 |
| Their cores: programs, kernel, taken by their hosts, idle | 27, 42, 22, 8% | 22, 35, 19, 23% |
| The least and the most that a host took | 19%, 24% | 13%, 29% |
| Ranks shed | 0 | 0 |

The work for each value grew by a ninth. The rest is waiting: every commit needs every rank, so the study goes at the pace of its slowest machine, and the slowest of 24 is slower than the slowest of 3.
Shards are shared evenly, whatever a machine's speed.

## Ten times the runs

`scripts/bench long-lockgate` plays 40,000 runs of 12,000 cells into three ranks on one machine. This is one trial on `e4975444`, at a load of 70 to 100.

| After so many runs | 4,000 | 12,000 | 20,000 | 28,000 | 40,000 |
|---|---|---|---|---|---|
| The servers' ms for a run | 11.2 | 10.1 | 10.0 | 13.5 | 14.1 |
| Bytes written for a value | 1.18 | 1.15 | 1.15 | 1.20 | 1.22 |
| Their memory, MB | 510 | 516 | 517 | 513 | 530 |
| A first map, s | 0.10 | 0.13 | 0.11 | 0.20 | 0.11 |
| From a kill of every server to the next acknowledgment, s | 0.8 | 1.2 | 1.8 | 1.1 | 1.3 |
| The disk's peak, bytes a series | 917 | 1,072 | 1,165 | 1,233 | 1,265 |

The time for a run rose by a quarter in the last four rounds. An earlier trial took 10.2 ms at 4,000 runs and 10.6 at 32,000, so we suspect the machine's load, but have no quiet trial.
That trial also seemed to show restarts that grew to 9.7 s. The benchmark was timing its own reading of the solvers' records.

Nothing here needs more machines, so we have not run 40,000 at full width.
