# Auditing from outside

## The problem

Tests written beside the code share its assumptions. The audit was written from the requirements and
the documents alone, and sees only what a user sees: `libquorra`, HTTP, the `quorra` program, processes,
packets and directories. [docs/guarantees.md](../docs/guarantees.md) says what it checks.

## Choices

**Record first, judge later.** Clients only append what they sent and heard. The checker is then a
pure function of a folder, so it can be tested on doctored records, and the same one serves for separate
machines. The recorder uses no NumPy, so values are SHAKE-128 output read as integers.

**Values belong to the attempt, not the run.** The synthetic solvers send the same values on every honest
attempt, so a shard that folded attempt 1 while its neighbour folded attempt 2 would look right. Here
they differ. The checker can still derive them from the final list of attempts, if a record is lost.

**A process for each attempt.** Threads are cheaper, but cannot be killed or frozen. Starting at 10 runs
a second, the recorder and its solvers took 19 CPU-s for 112 attempts. That keeps the audit's rates low.

**Power cuts on a real file system.** Killing a process keeps the page cache, so it cannot show a missing
sync. Each host has ext4 on a loop device, which is shut down without flushing its journal. To see that
this bites, the whole cluster was run with `fsync` and `fdatasync` replaced by empty functions. After
`everything_loses_power` every rank's directory was empty. The audit failed, as it should, and Quorra
refused to serve and named all six directories.

**Hold a fault until the study has got past it.** With a fixed length, a restart can pass for a failover.
A fault is now held until a run that called `finish` *after* it is acknowledged; an acknowledgment that
was already on its way would flatter the figure. This is what found both hangs below, which end by
themselves as soon as the network heals.

**Single faults and storms.** Waiting for full health between faults keeps each within what is promised,
and gives a failover time for each kind. It never overlaps recoveries, so storms do that, with the faults
that the protocol claims to survive in any number.

## What it found

| | Fault | What happened | State |
|---|---|---|---|
| 1 | `host_cut_from_the_clients`: solvers cannot reach a host's ranks, but the servers can | The ranks looked well and kept their shards. Nothing was acknowledged in 120 s, and the status named no problem. | Mended: shards move off such ranks. Three trials then took 4.8 to 5.2 s. |
| 2 | `leader_cut_from_the_clients`: the same, for the leader's host | Nothing was acknowledged in 120 s, though solvers could reach both standbys. After 30 s the leader gave up a running solver as silent. | Mended: solvers tell a standby, which takes over after 5 s of complaints. One trial took 19.7 s, and lost no run. |

Both are failures of progress. No run has shown a wrong bit, a stale answer or a lost acknowledgment.

Runs of `scripts/bench faults`, on a 32-core machine with a load average of about 100 to 240 from other work:

| Seed | Left out | Faults | Runs | Answers | Violations | `failover_p99_s` | `host_failover_p99_s` |
|---|---|---|---|---|---|---|---|
| 2388437806 | 1, 2, storms | 52 | 1,077 | 2,031 | 0 | 3.94 | 10.6 |
| 1777285794 | 1, 2 | 47 | 1,003 | 1,915 | 0 | 3.89 | 10.62 |
| 2510518784 | 2 | 62 | 1,304 | 1,945 | 0 | 4.3 | 11.42 |

Fifteen more storms also showed none. Six of them had 60,000 cells and only 2 MB of staging on each rank.

A whole host takes longer than one node: up to 13.5 s was seen, when the leader's host was cut from the
other servers.

## On separate machines

Six virtual machines had a rank each, three of them a coordinator and an etcd member too, with the
study's directory on a disk that drops unsynced writes when the power is cut. Two more ran the recorder
for 330 s. In that time, 20 to 40 s apart:

1. the leader's machine was cut off for 20 s;
2. a machine lost power for 8 s;
3. a machine could hear but not speak for 15 s;
4. all six lost power, within a few seconds of each other;
5. a machine was paused for 15 s;
6. a machine was destroyed;
7. another machine with a coordinator was cut off for 20 s;
8. a machine lost power, and came back with an empty disk;
9. the machine that had founded the study was destroyed.

There were no violations in 2,442 attempts, 1,770 acknowledgments and 3,371 answers, and no run was lost.
The longest gap between acknowledgments was 16.3 s. That run found no bug. Setting up the earlier ones on
separate machines found three, none of which gave a wrong answer:

| What happened | Why | Mend |
|---|---|---|
| Nobody could reach the HTTP API | With `--listen 0.0.0.0`, coordinators advertised that address | They advertise `--host` |
| etcd never served again | A keeper whose directory was deleted under it stayed up, and the other two waited for it to found a generation | A keeper exits on a disk error, and is restarted |
| Throughput collapsed on 48 machines | Ranks were shed as slow or unreachable on too little evidence | See [lockgate.md](lockgate.md) |

## Mistakes in the audit itself

- "Kill the supervisor" also killed its children, as is right for etcd's keeper. That is the loss of a
  whole host, which nothing is meant to restart, and it was reported as a hang.
- After a power cut, a disk sometimes came back still failing. Mounting the image again reuses the loop
  device and its superblock if anything still holds them; the likely holders were mount namespaces of other
  programs. The rig now mounts a copy of the image.
- The first list of faults cut only *standby* hosts from the clients, on the guess that losing the leader
  was outside the promises. Nothing in the documents said so, and finding 2 was behind that guess.
