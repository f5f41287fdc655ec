# Auditing from outside

## The problem

Tests written beside the code share its assumptions. The audit was written from the requirements and
the documents alone, and sees only what a user sees: `libquorra`, HTTP, the `quorra` program, processes,
packets and directories. [docs/evidence/audit.md](../docs/evidence/audit.md) says what it checks.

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
was already on its way would flatter the figure. This is what found the hangs below, which end by
themselves as soon as the network heals.

**Single faults and storms.** Waiting for full health between faults keeps each within what is promised,
and gives a failover time for each kind. It never overlaps recoveries, so storms do that, with the faults
that the protocol claims to survive in any number.

## What it found

| | Fault | What happened | State |
|---|---|---|---|
| 1 | `host_cut_from_the_clients`: solvers cannot reach a host's ranks, but the servers can | The ranks looked well and kept their shards. Nothing was acknowledged in 120 s, and the status named no problem. | Mended: shards move off such ranks. Three trials then took 4.8 to 5.2 s. |
| 2 | `leader_cut_from_the_clients`: the same, for the leader's host | Nothing was acknowledged in 120 s, though solvers could reach both standbys. After 30 s the leader gave up a running solver as silent. | Mended: solvers tell a standby, which takes over after 5 s of complaints. One trial took 19.7 s, and lost no run. |
| 3 | `two_hosts_cut_apart`, when neither is the leader's | Nothing was acknowledged for 27 s to over 120 s, and the status named no problem. | Mended: see [the second audit](#the-second-audit). The stalled proposal had been taken for a long epoch, which stretched the wait before each next suspicion past the 10 s that the last one lasted. Now such a wait is not counted, and a host's ranks are taken out together. Nine strikes, three with the seed that had hung, then took 3.2 to 12.6 s. |

All are failures of progress. No run has shown a wrong bit, a stale answer or a lost acknowledgment.

Runs of `scripts/bench faults`, on a 32-core machine with a load average of about 100 to 240 from other work:

| Seed | Left out | Faults | Runs | Answers | Violations | `failover_p99_s` | `host_failover_p99_s` |
|---|---|---|---|---|---|---|---|
| 2388437806 | 1, 2, storms | 52 | 1,077 | 2,031 | 0 | 3.94 | 10.6 |
| 1777285794 | 1, 2 | 47 | 1,003 | 1,915 | 0 | 3.89 | 10.62 |
| 2510518784 | 2 | 62 | 1,304 | 1,945 | 0 | 4.3 | 11.42 |

Fifteen more storms also showed none. Six of them had 60,000 cells and only 2 MB of staging on each rank.

A whole host takes longer than one node: up to 13.5 s was seen, when the leader's host was cut from the
other servers.

## The second audit

The audit was repeated at commit 2acfdca, by someone who had written neither it nor the system.
`scripts/bench faults` ran once, with its defaults and seed 4219699870:
55 faults of all 43 kinds, 1,400 runs and 2,211 answers.
It showed no violation and lost no run. `failover_p99_s` was 6.24, but `host_failover_p99_s` was **65.97**.

| Scope | Seconds from each fault to the acknowledgment of a new run |
|---|---|
| One node | `leader_deposed_and_woken` 5.98, 6.24; `leader_down` 3.28; `rank_stopped` 3.15, 3.26; `etcd_wiped` 3.12; `rank_down` 1.16; `rank_restored` 0.93; `rank_bits_flipped_while_running` 0.63; `rank_bits_flipped` 0.54, 0.41; `rank_torn` 0.53; `supervisor_killed` 0.14, 0.45; `leader_killed` 0.42; `rank_wiped` 0.36; `etcd_bits_flipped` 0.29; `rank_killed` 0.28; `etcd_stopped` 0.12; `etcd_restored` 0.11; `standby_down` 0.07 |
| One host | `two_hosts_cut_apart` 65.97, 3.29; `leader_cut_from_the_clients` 19.25; `host_mute` 13.39; `host_destroyed_and_replaced` 7.36; `host_cut_off` 7.01; `host_loses_power` 6.78; `leader_cut_off_with_the_clients` 6.31, 6.25; `host_deaf` 5.92; `host_cut_from_the_clients` 5.56; `disk_full` 0.87, 0.64; `disk_failing` 0.46 |
| Several at once | `etcd_amnesia` 9.33; `disk_lost_while_another_is_full` 3.66, 5.56; `every_host_cut_off` 3.18; `too_many_disks_lost` 2.71, 0.75; `storm_of_crashes_and_cuts` 2.07, 0.91; `everything_loses_power` 1.99; `everything_killed` 1.82, 1.13; `storm_with_one_forgetful_rank` 1.53; `storm_while_shards_move` 1.48, 0.69; `rank_killed_while_recovering` 1.36; `rank_restored_as_leader_and_etcd_forget` 1.31; `as_many_disks_lost_as_allowed` 0.93; `study_stopped_and_started` 0.75 |
| Membership | `rank_joins_and_one_is_drained` 0.48; `oldest_host_replaced` 0.34 |

A few faults are not held, so their time starts once they are over or repaired, as for `too_many_disks_lost`.

### The hang behind that figure

The 66 s were within the audit's 120 s only by luck. Three more studies, with fresh seeds, each had
`--only two_hosts_cut_apart` three times over:

| Seed | Seconds | Violations |
|---|---|---|
| 1985514292 | 3.28, 86.82, 3.31 | 0 |
| 97691129 | 3.2, 3.12, **no acknowledgment in 120 s** | 1, of `study_goes_on` |
| 1857390620 | 59.78, 26.56, 3.23 | 0 |

If the leader's host was one of the two, the other's ranks fell silent and lost their shards in 3 s.
Otherwise every rank looked well to the leader, while primaries could not reach their backups. The leader
treated one rank as down, took it back after 10 s, and later tried another; the four ranks of the two
hosts took turns. The status said `serving` and `fully_replicated`, with every rank `up`. Commits began
again when the network healed. No answer was wrong, and no run was lost.

One strike has one chance in three of choosing that pair, and even then the stall usually ended within
120 s. That is how a test that passed hid it. Commit c615270 mended it: a host's ranks are now taken out
together ([finding 3](#what-it-found)).

### Promises that the audit does not check

These were tried by hand on the same build, and all held.

| Promise | Trial |
|---|---|
| Runs of several MPI ranks count once; so do those under TLS, and with the wide and compact estimators. `quorra run` resumes, and a finished study can be extended. | Four studies, with 640 runs of 3 ranks, scattered partitions and ghost cells. One rank was killed in the first attempt at every seventh run. There were 91 kills: of a rank (also wiped), the leader, etcd, the launcher, the supervisor, `quorra run`, and all at once. One study had `checkpoint_log_ratio` 0.1 and 2 MB of staging. Every run was acknowledged once. 25 honest attempts ended because the study was stopped, and none was a strike. |
| Extremes and gauges are exact; unlisted percentiles and exceedances have true intervals; percentiles never cross; dry cells are 0. | In those studies, against NumPy: 11.5 million intervals at the end, and 131 live readings of extremes and gauges. |
| `quorra.open` stays on its epoch, follows a new leader, and raises rather than giving NaN. It does not trust a stale `maps.nc`. | The same readings, among which were three `Unavailable` and one `Expired`; and one trial each. |
| `send` does not wait for servers that are down. A solver that only computes is not silent. | Three sends took 15 ms with everything stopped. A pause of 20 s outlasted a `silence_timeout` of 8 s. |
| The witness exposes a rollback of every rank. A copied directory is a backup. Deleting it stops the nodes. | One trial each. |
| Two hosts survive the loss of one, by hand. | `drain` of its etcd member and `server --replace` of its rank. A run in flight was acknowledged. |
| The viewer token only reads. | Claims and drains gave 403. |
| The README's demo and plan. | 400 of 400 runs, and 0 of 100,000 quantiles outside their intervals; 124 GB of state and 867 GB of disk. |

Neither the audit nor these trials check: that no run is written to disk, or how far disks and memory grow;
the error tables of accuracy.md; the HTTP API's limits; how long a pin lasts; `/v1/accuracy` and
`/v1/convergence`; Slurm; an external etcd; a slow rank; or a checkpoint large enough to delay ingest. See
[testing.md](../docs/internals/testing.md) and the [benchmarks](../docs/evidence/benchmarks.md) for what covers those.

## The third audit

After that mend, at commit c615270, `scripts/bench faults --seconds 480` ran once, with seed 3097619828
(its file has since been replaced): 30 faults of 30 kinds, 850 runs and 1,394 answers. It
showed no violation and lost no run. But `failover_p99_s` was **13.8**, which misses its bar of 10,
`host_failover_p99_s` was **44.58**, and the longest gap between acknowledgments was 60.61 s.

The slowest three were `host_cut_off` (44.58 s), `two_hosts_cut_apart` (39.88 s) and `rank_torn` (13.8
s). They came in a row, during five minutes in which the whole test suite ran on the same machine and the
load average rose from 40 to 2,655. That is the likely cause, but it was not shown. Otherwise a node took
at most 5.92 s, and a host 19.17 s. So this run does not confirm the mend: it struck
`two_hosts_cut_apart` once, under that load, and did not record whether the leader's host was one of the
two. The evidence for the mend is still the nine strikes of finding 3.

The run did not reach 13 of the 43 kinds: `disk_full`, `etcd_amnesia`, `etcd_restored`,
`every_host_cut_off`, `everything_killed`, `host_loses_power`, `host_mute`, `leader_killed`,
`rank_bits_flipped`, `rank_bits_flipped_while_running`, `rank_restored_as_leader_and_etcd_forget`,
`storm_of_crashes_and_cuts` and `supervisor_killed`.

## The fourth audit: small clusters

The quorum rules had changed ([quorums-of-few.md](quorums-of-few.md)), and so had recovery, moves and pins.
Nearly all of the audit ran on six ranks, where those rules have slack. So it gained four layouts, eight
faults and two checks; [docs/evidence/audit.md](../docs/evidence/audit.md#the-faults) lists them.

**Can the new story fail?** `majority_goes_back_in_time` was run with a spare, on the commit before the new
rules. Acknowledged runs were lost, and the checker found 85 violations, of 12 promises. With the new rules
the study waited and named the rank, in every layout. The story empties the witnesses too, lest they hide a
wrong quorum.

### What it found

| | Layout | What happened | State |
|---|---|---|---|
| 4 | `spare` | Solvers could not reach the only primary. Nothing was acknowledged in 120 s, and the status named no problem. | Mended. Ten more strikes then left no gap over 5.8 s. |
| 5 | `two` | A bit flipped in a sole etcd member's file. 20 s and four faults later a new leader waited "for the ledger" from a rank for ever, and closed the link each time that it came. etcd had served a garbled value, which still decoded. It must be in the middle of a value of many entries, as a takeover writes them, and the leader must have started since. `etcd_garbles_the_ledger` does that at will. | Mended: each value in etcd has a checksum. It had hung every time; five strikes then passed. |
| 6 | `six` | A pinned epoch gave 410 as shards moved *back* to ranks that had held it, in 2 of 4 strikes. | Two wrong guesses first: that readers remembered too few former holders (it then failed 1 strike in 7), and that a search could miss a rank in mid-move (real, but it still failed 3 in 12). Newer snapshots that nobody was reading had displaced it from the two old checkpoints that a shard keeps. Reading now renews a pin for its whole lifetime. |
| 7 | `two` | With one machine gone, maps are still served, but most take over 3 s for as long as it is missing, against 0.01 s before. | A rank that has gone silent is asked last, until it is heard again. |

None gave a wrong answer, or lost a run. The study of finding 5 never answered again, so its maps were not checked.

### The runs

All had fresh seeds, on a 32-core machine with a load average of 30 to 450 from other work, so the times are
upper bounds. Each was run once. Left out are trials of single faults, and two runs that ended within a
minute because the audit tried to garble one of three etcd members, which is wiped when it restarts.

| Options | Seed | Faults | Runs | Answers | Violations | `failover_p99_s` | `host_failover_p99_s` |
|---|---|---|---|---|---|---|---|
| none | 1378673315 | 99 | 1,882 | 2,643 | 0 | 3.99 | 10.58 |
| `--replicas 3` | 1019937115 | 51 | 824 | 1,963 | 0 | 4.26 | 8.95 |
| `--cells 60000 --staging-mb 2` | 3383969948 | 48 | 1,021 | 1,510 | 0 | 4.81 | 8.97 |
| `three` | 1927295299 | 62 | 824 | 1,862 | 0 | 9.75 | 8.69 |
| `five` | 1870854855 | 55 | 774 | 1,900 | 0 | 4.96 | 10.34 |
| `spare` | 1669013836 | 18 | 162 | 898 | finding 4 | 3.73 | 120 |
| `spare`, without cuts from the clients | 2323930522 | 64 | 786 | 1,787 | 0 | 3.71 | 11.11 |
| `two`, twice | 4119263016, 2088452460 | | 281, 257 | | the audit's own, [below](#mistakes-in-the-audit-itself) | | |
| `two` | 3201206877 | | 510 | | finding 5 | | |
| `two`, without `etcd_garbles_the_ledger` | 3374172601 | 30 | 427 | 1,425 | 0 | 10.29 | |
| `spare`, after mend 4 | 2733782459 | 36 | 431 | 1,368 | 0 | 4.56 | 9.31 |
| none, after mend 5, without the pin's fault | 1025903913 | 42 | 1,145 | 1,542 | 0 | 3.81 | 8.89 |

With `--replicas 3`, `too_many_disks_lost` is left out, since it leaves a copy of every shard.

### Promises that still have no check here

Besides [those above](#promises-that-the-audit-does-not-check):

- a rank's most memory, and the limit on a record's size (the `overload` benchmark and the simulation have them);
- which ranks become arbiters, and the roll call, which needs a fault between two messages (the model and the simulation);
- that the old directory of a replaced rank counts only as a lost disk, if its machine comes back after all;
- the 30 s after which a move is stuck, the rules for slow ranks and hosts, and "any two" of six voters;
- that a run too big to keep is resubmitted without a strike: such runs are recorded, but their strikes are not checked.

## The fifth audit: after the last fixes

At commit 012e7e3, again by someone who had written neither the audit nor the system. Every run is
listed. Each had a fresh seed, and seven ran at once, at a load average of 14 to 26 on 32 cores. The
first had the defaults ([its figures](../bench/results/faults.json)), and the next five `--seconds 510`.
All but the first two had `--rate 4`. Each of the first six reached every kind of fault that suits it.

| Options | Seed | Faults | Runs | Answers | Violations | Runs lost | `failover_p99_s` | `host_failover_p99_s` |
|---|---|---|---|---|---|---|---|---|
| none | 1273065200 | 77 | 1,661 | 2,146 | 0 | 0 | 4.98 | 11.22 |
| `--replicas 3` | 2951560264 | 74 | 1,497 | 2,011 | 0 | 0 | 9.45 | 12.84 |
| `two` | 62551932 | 56 | 714 | 2,275 | 0 | 0 | 3.36 | |
| `three` | 2458622368 | 60 | 826 | 1,938 | 0 | 0 | 5.12 | 9.25 |
| `spare` | 1021563569 | 67 | 791 | 1,806 | 0 | 0 | 3.52 | 11.02 |
| `five` | 1977727363 | 59 | 1,006 | 2,530 | 0 | 0 | 4.53 | 8.78 |
| only the pin's fault | 1322488243 | 8 | 775 | 2,502 | 0 | 0 | | |
| the same | 2382579185 | 8 | 752 | 2,491 | 0 | 0 | | |

- **Four faults of a whole host took over 10 s:** `disk_failing` 11.22 (defaults), `host_cut_off` 12.84 and
  `host_mute` 10.46 (three replicas), and `leader_cut_off_with_the_clients` 11.02 (`spare`).
  `etcd_amnesia` took up to 10.03 s, and one `etcd_stopped` 9.45 s. The causes were not sought.
- **Finding 6 did not recur** in 23 strikes, 16 of them in the last two rows. It had failed 3 in 12. Its last mend
  came with no test, so only this benchmark would notice its return.
- **Finding 7 is mended.** In two losses of one machine of two, one map took 2.8 or 3.0 s, and those after it 0.01 s.

### Changed tests

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `storm_while_shards_move` waits for the new rank | Yes, with two ranks: it asked for a drain that operations.md says is refused. | Yes. It waits only when there are as many ranks as replicas. There the storm no longer overlaps the rank's start, but still the drain. |
| The planted bug "keeping a dead attempt's steps" | No, but it used members that had gone. | Yes: the same bug, seeds and promise. Seed 2 catches it, by "bit for bit". |
| The buffer pool's unit tests | One forbade cutting a large buffer, which is now the design. | Mostly. The ceiling's counts are unchanged, and cutting, joining and overlap are new. But the test that buffers in steady use outlast odd sizes has no successor, so they no longer check that the oldest are freed first. |
| Two new tests of gathering | They replace none. | |

### What the documents had wrong

- guarantees.md said that only a rollback of *every* directory goes unnoticed. By protocol.md, `replicas` ranks, etcd
  and the witness are enough. It also let any one host's disks be lost, whatever the cluster's shape.
- It promised "no manual step" and no lost simulation, without the exceptions in its own limits. Those left out
  that a run too big to keep is also ended by a move of a primary, with no fault at all.
- It said nothing of storing no runs, slow ranks, checkpoints or overload, which only the benchmarks and the simulation check.
- http-api.md promised a pin's whole lifetime, with no exception.

The two lists of unchecked promises above still stand, and the shorter pauses between TCP's retransmissions
(96f5a71) have no test of their own.

One fix to etcd's keeper followed, so the audit was repeated on `c12a32c`, for five minutes on each of the default
layout, `two` and `three` (seeds 230765395, 430820242 and 4198765072). In 120 faults there was no violation and no
lost run, and `failover_p99_s` was 3.69, 3.96 and 3.60.

## Mistakes and strangers

Every earlier audit struck machines, and the commit protocol held. The defects that were found afterwards lay round
it, in what people do: a backup that merged with its original, a stranger on a dead coordinator's port. So more of
those two kinds were sought, again from the documents alone, first on ace7833 and then on 9d9f15e, which has the
mends for copies, directories and HTTP clients. [docs/evidence/audit.md](../docs/evidence/audit.md#mistakes-and-strangers) lists what is tried.

**A refusal passes.** The documents seldom say whether a mistake is refused or ridden out, so most tests accept
either, and then require that the study still has exactly its runs and can count one more.

**The stranger is a real user.** They work in a folder like `/tmp`, because they could not enter pytest's own, and
every test would pass. For the same reason some tests open the study's directory with `chmod 755`, now that a new
one is private. The study's owner is root, who can signal anyone's process; an ordinary owner was not tried.

**Most of it is not under load.** The ten faults under load broke no promise on either commit. Every finding came from a study of a few runs, and most
from one that was stopped, which the recorder cannot watch.

These failed on ace7833 and pass on 9d9f15e: commands in a copy reached the running original, and a copy wrote in
its `--data-dir`; a study moved aside as it ran kept a new one at its path from starting; a stranger's `--data-dir`,
folder, link or invitation was accepted, and their study was sent runs; and with umask 0 the roster was writable by all.

These failed on 9d9f15e too, and have since been mended, except for the page that is left open.
[What the maps were made from](current-maps.md) has the decisions.

| What is done | What happened |
|---|---|
| A stranger puts a link at the temporary name of an export, in a folder like `/tmp`. | The export overwrote the owner's file that the link named. The kernel's `fs.protected_symlinks` was off. |
| `quorra.open` is given a path where a stranger now runs a study. | It opened their study, although the solver's library refused it. |
| A backup is copied over its study, which then reaches the same epoch again. | `quorra.open` showed the `maps.nc` from before the restore, with a run that no longer counted. |
| A project is moved, and another mesh takes the old path. | The maps had the other mesh's coordinates. |
| `[mesh]` is corrected, and the study is started and stopped. | `quorra.open` showed the old geometry. |
| `quorra run` writes to a file that others can read, as under `sbatch`. | The file had the viewer token. A page that is left open gives it away too, as security.md says. |
| A stranger locks a readable `maps.nc`. | `quorra.open` failed with "HDF error". |
| A stranger's process has a job's environment. | The launcher, running as root, killed it. |

These too failed on 9d9f15e, or later, and now pass. [Starting a study](starting.md) has their causes and mends.

| What is done | What happened |
|---|---|
| A study whose `nodes/` is a link to another disk is copied, and the copy is started. | The copy's run entered the original's manifest. |
| `quorra export` or `up` is given on a machine that shares the directory but cannot reach the servers. | It waited, failed, and stopped the running study. |
| `nodes/` and `witness/` of a finished study are deleted. | `quorra export` and `quorra.open` waited without end, between two messages. |
| `locks/` is cleaned away under a running study. | `quorra up` started a second process for a rank, on the same data. |
| A running study is moved, and at once started at its new path. | In one trial of four since the mends began, on 138849c, the old nodes stopped and `quorra up` waited two minutes without starting new ones. |
| An invitation is used after its study has gone. | `quorra server` waited for etcd, and did not mention the invitation. |
| Two ranks' directories are swapped. | In two trials of three, `quorra up --timeout 10` was still waiting after 120 s. It did name the remedy. |

Five first versions of these tests were wrong. They expected that a stopped study refuses a drain; that `quorra up`
gives up on a full disk, where it rightly waits and says why; that Slurm lets a job be requeued, which Quorra forbids; that a
moved study leaves nothing at its old path, which harms nothing by itself; and that a backup copied over its study is noticed,
which is the documented limit of everything going back in time together. That last limit has since been
[lifted](copies.md), and `test_copies.py` requires that such a backup is noticed.

## The audit of 0.2.0

Someone who had not read the implementation ran the audit before the last fixes, at 7a5bbd7, and after them, at 30efdb9.
No promise was broken and no run was lost, in 272 faults and then in 258. Every run is listed, and each had a fresh seed.

The layouts ran side by side, with `--seconds 300` and then `--seconds 240`, and all but `six` with `--rate 4`. That is
too short to reach every kind of fault, so a second run, "the rest", struck the kinds that the first had missed.
`scripts/bench faults` has none of the [mistakes and strangers](#mistakes-and-strangers). For the rows "people", their
twelve faults were shuffled, and struck once each in four studies of the layout `six` under load.

The failover times are those of a busy machine. The load average on its 32 cores reached 55 in the first round, and 48
in the second, when the test suite was running too.

| Commit | Layout | Seed | Faults | Runs | Violations | `failover_p99_s` | `host_failover_p99_s` |
|---|---|---|---|---|---|---|---|
| 7a5bbd7 | `six` | 213087562 | 38 | 980 | 0 | 5.08 | 9.12 |
| | the rest | 2494965854 | 6 | 127 | 0 | 3.44 | 3.25 |
| | `two` | 1793834772 | 31 | 457 | 0 | 5.20 | |
| | `three` | 4228605505 | 40 | 541 | 0 | 3.76 | 9.34 |
| | the rest | 4125588723 | 7 | 138 | 0 | 0.27 | 6.65 |
| | `spare` | 3451718915 | 37 | 530 | 0 | 3.22 | 10.40 |
| | the rest | 969476339 | 7 | 64 | 0 | 0.47 | |
| | `five`, cut short | 441052319 | 30 | 403 | 0 | 3.95 | 4.88 |
| | the rest | 3500210187 | 15 | 231 | 0 | 2.89 | 8.56 |
| | people, cut short | 4139853254 | 13 | 150 | 0 | 2.70 | 3.52 |
| | people | 2601345051, 3359732273, 2144128021, 3780273395 | 48 | 501 | 0 | 5.16 | 4.73 |
| 30efdb9 | `six` | 2116298138 | 34 | 854 | 0 | 4.07 | 8.84 |
| | the rest | 1792268264 | 10 | 154 | 0 | 3.16 | 11.02 |
| | `two` | 1324224239 | 30 | 413 | 0 | 3.99 | |
| | `three` | 707977589 | 34 | 436 | 0 | 3.16 | 4.98 |
| | the rest | 2942855790 | 13 | 256 | 0 | 3.12 | 8.62 |
| | `spare` | 1117176115 | 39 | 417 | 0 | 3.32 | 6.33 |
| | the rest | 4104075007 | 5 | 61 | 0 | 3.95 | |
| | `five` | 4275198828 | 30 | 535 | 0 | 3.24 | 8.00 |
| | the rest | 2347643819 | 15 | 169 | 0 | 3.62 | 8.66 |
| | people | 3527240801, 2484165698, 3693717594, 398479635 | 48 | 517 | 0 | 4.82 | 6.22 |

Three faults took over 10 s: `host_loses_power` 10.40 and `etcd_amnesia` 10.27 in the first round, and
`leader_cut_off_with_the_clients` 11.02 in the second. The causes were not sought.

**Two runs were cut short by errors in the audit itself.** Each study was then started again from the files that it had
left, without etcd's data, and given its final reading, so that the checker judged its whole record.

- In `five`, `Cluster.processes` raised `ProcessLookupError`. It lists `/proc/*/cmdline` with `Path.glob`, which fails
  if a process exits at the wrong moment. This had not been mended at 30efdb9.
- The first run of people struck `another_study_uses_the_data_dir` twice on one host. That fault is written to strike
  once: the second time, the other study rightly refused a run that it had already counted.

### What the checker does not cover in 0.2.0

The lists [above](#promises-that-the-audit-does-not-check) still stand, as do
[the four promises](../docs/evidence/audit.md#what-is-checked) that are left to the benchmarks. These have no check in the
checker either. The tests that deal with each were found by their names, and were not part of this audit.

| Promise | Tested elsewhere |
|---|---|
| A restore begins a new timeline, a copy cannot join its original, and no client follows a leader that is behind its bookmark. The recorder sends no bookmark, and no fault restores a whole study. | `test_copies.py` |
| Clients trust only the study's authority and give no credential away, and unsafe directories are refused. The recorder's viewers and launcher use plain HTTP. | `test_impostors.py`, `test_strangers.py`, `test_permissions.py` |
| An outage pauses the timeouts, so that a dead run is started again even if leaders keep failing. The checker requires only that it counts in the end. | `timers_test.cpp` |
| The voters change only after their ranks have shown that they are alive. | `voters_test.cpp` |
| A machine can be switched off as soon as `quorra drain` returns. Some faults do that, but the checker would not notice a pause. A drained rank leaves no files. | `test_drain.py`, `recovery_test.cpp` |
| With too few file descriptors runs wait, and many readers of long lists cannot exhaust the leader. | `test_descriptors.py`, `test_long_lists.py` |
| A solver with the wrong mesh is refused, and so are unusable arrays. A forked child does no harm. | `test_mesh_fingerprint.py`, `test_python_arrays.py`, `test_forking.py` |
| The bound holds where float32 cannot tell the runs apart. The recorder's values are too widely spread to show that. | `test_rounding.py` |
| The results name the runs that failed, and `quorra.open` never shows a stale `maps.nc`. No run fails for good in the audit. | `test_results.py`, `test_mistakes.py` |
| A study of 0.1.0 is refused, and left as it is. | `directory_test.cpp` |

## The audit of 0.3.0

Until now the solvers sent only noise, fewer than 32 at once, and no study ran to its end. So the audit never reached the code for
constant cells, resting solvers or overflow, and never judged a stated error. One study cannot have all these traits, so there are now
16 layouts, and `scripts/bench all-faults` strikes each with every fault that suits it. Each result says how many runs went at once, how
many bytes were handed off and how many series overflowed, so that a layout that misses its purpose shows.

A gauge gives every run's value, in the manifest's order. Comparing those finds a run that was folded twice, or from the wrong attempt, at
once, where a map may hide it among few runs.

| What was found | How | What was done |
|---|---|---|
| A cancelled run was admitted and counted, if its solver had no claim, as in a job array. | By hand | It is refused until it is retried. The audit now tries it, with poison; before the mend that broke five checks. |
| Retrying failed runs can cost the stated error. With the top 21% of 1,500 runs failed and retried, a median's bound was 5.5 points, for 2. | By hand | Quorra did report the miss. The statement no longer claims that its launcher prevents it. |
| So can extending a study along a sorted table: 19 points, for 2. | By hand | The statement had the condition, and now study-file.md has it too. |
| With three replicas, five ranks wait for one that is away if two others restart. | A "hang" in `keeper_killed` | That follows from the rule for safe quorums. limits.md now says so, and a fault checks the wait and its message. |
| After an outage of two minutes, the status called five runs slow that had sent nothing during it. | The same study | Nothing. They were probably too big to keep, and so held up by Quorra itself. |
| With 31 declared extensions and eight fields, each command and node took 0.8 s to start, drawing corridors. With one extension and three fields `quorra plan` takes 0.1 s. | A slow layout | The audit declares fewer. |

Two more "hangs" were the audit's own. One fault restarted a rank of three while another was cut off, which is a documented limit. And
one study used up the runs that it had declared. In that one, two attempts stayed open for 100 s while the leader's host was cut off, and the
record was deleted before that was explained. A fault is now held until every sound solver has its outcome, even one that has not attached.
In 21 more cuts, no attempt stayed open for more than 11 s.

A third came from asking `quorra status` who kept a handoff. On a busy machine it missed the 3.5 s for which five ranks did, and the
fault then waited for more. The rig now looks for the files.

Twice nothing was acknowledged for 40 s, in two separate studies at the same moment, while a third lost its leader's lease. The machine's
load average was about 180. The logs of such a study are now kept.

The whole audit was run twice. The first time, 543 faults broke no promise, though one deposed leader took 11.5 s to replace.
The second, on `ed05ea1`, met a race between `quorra down` and an export on another host. There the
supervisor obeyed the order at 33.6 s, the export started it again at 33.9 s, and `down` went on finding it for its 30 s. Failing is the safe answer,
since a backup was to follow, but the message is wrong, and the export should not wait 186 s for hosts that it cannot start. The fault is unchanged.

The checker does not cover the budget for overflow, packed allocations, `quorra feed`, Slurm, TLS or Python's reads of a live study, which
have system tests. Its budgets are those that the ranks report, not their memory. Each derived field's check was seen to fail by deriving it wrongly.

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
- With two ranks, `storm_while_shards_move` drained one before the new one was up, and was rightly refused.
  It now waits for the new rank, only where there is none to spare.
- The first test of pins could not fail. Doubling the ranks left every shard one of its holders, and early
  in a study there is no checkpoint, so a new holder gets the whole log. It now waits for a checkpoint of
  every shard, and counts copies until some shard must have left.
- The first list of faults cut only *standby* hosts from the clients, on the guess that losing the leader
  was outside the promises. Nothing in the documents said so, and finding 2 was behind that guess.

## Two late findings of 0.3.0

**An export countermanded `quorra down`.** On a host with no rank, it found the study stopped, started its own host, and waited 186 s for the others.
Refusing while another host is still stopping would not do, because a supervisor is silent while it stops. So a reader is refused if it can
start no rank at all. On a host that has ranks, `quorra down` repeats its order if it finds that a reader has overruled it. We first tried refusing those readers too, but
an export may rightly start its own host while someone starts the others.

**The status said that all was well too early.** A host came back after its shards had been moved, and another was cut off half a second later. The first
had no shard yet, and so no vote, and the study waited for 120 s, until the cut ended. We first made `fully_replicated` wait for such a rank's
first shard. Now [the host votes at once](voters-across-hosts.md).

## The further statistics and short disks

Moments, sensitivity, confidence intervals, kept values and `stop_at` now have checks. Logging rounds a value at random, so a margin would hide one
run too many. Some cells are therefore 0 or 1, which cannot be rounded. Handoffs in one file, bulk fetches, paced moves and streamed checkpoints promise
nothing new, so the old checks judge them, with one more fault that damages a keeper's handoffs.

**The 190 violations at `4efa70c` were the rig's.** `too_many_disks_lost` stopped two ranks of three, one after the other, and took their disks. If the
second stop came over 3 s late, every shard had been copied to the third rank, and the study rightly went on. The logs are gone, but a planted delay shows
the same: 3.5 s gave 197 violations and 5 s gave 179, all of `refuses_without_copies`, and 1 s gave none. The rig now finds every process before it stops any, and spares a host that lacks
some shard. The check is unchanged, except that it now covers moments and kept values too.

**With every disk short, maps can wait too.** Ranks do not run short at the same moment. The first becomes late, and a run is acknowledged through handoffs.
Then the others run short, and no holder of those shards may write that epoch's record. Nothing is lost, and the maps return with the room. Letting late shards write into the
reserve would shorten this, but would take the room that checkpoints need, so only the guide was changed. `every_disk_runs_short` now excuses a missing map if the status names late
shards. `every_disk_runs_short_between_runs` lets every rank notice first, and excuses it only if a run has counted since. A rank that started on a full disk is another way in:
it sizes its reserve by what was free then, and so went on writing until its disk was really full, left the study and started again.

**One share's margin can be too narrow among few runs.** With 39 runs and two inputs, an ill-conditioned regression gave the idle input 78%, with a margin of 219%. The shares add up to 1,
so the other had 18%, with a margin of 10%, where the truth is about 80%. That was one cell of those read, which is within the 90% that the margin claims. From 44 runs on, no such cell was seen.

The new checks were wrong in three more ways. A moment's margin also allows for rounding to float32, which can be over two steps of it. A pause does not end the claims of a
launcher that was killed. And commits can go on with 4 MB free, probably because early checkpoints make room.

## Edits, upgrades and crowds

When `replicas`, the table and the model moved into the ledger, the lab had no study with a table, a template or an input, and none that another release began.
`lab/edits.py` adds those. Its usual fault is the worst that the design claims to bear: after a change, all hosts lose power, and one whose disk is from before the change
comes back first, with the only coordinator. [The list of promises](../docs/evidence/promises.md) has the results. These studies found no fault of Quorra's.

As a control, 0.4.0 played the study with a script that appends to its input. Of its attempts, 42 saw another's line, and some ran with another's parameter.

Four new checks were wrong at first, and each of their studies was played again:

- One edited the spare rows of a table to which the study mapped a sensitivity. That is refused, as the guide says. Such studies now map none.
- One gave `quorra up` in the directory that `quorra run` was using, and was rightly refused. It now gives it on a server's host.
- One allowed 90 s for the extra copies' files to go after `replicas` was lowered. The viewers pin epochs for ten minutes, and a former holder keeps what those need.
  Such studies now pin for 10 s, and the files go within the same 90 s.
- One took the difference of two terms for the number of elections, and got 4,507,951,606. The logs showed one. It now counts the logs' lines.

The first form of `edits_as_nodes_fail` struck without a pause, so only three edits got through in 80 s. It now strikes once for each edit.

Twice, six runs took 30 s where they usually take 4 s. The logs show etcd not answering, at a time when other work kept the machine waiting for its disk 70% of the time.

## Snapshots, bundles and absent hosts

No study had a ledger long enough for a snapshot, many slabs in a bundle, or a host small enough to be awaited. A second launcher now claims runs and gives them up with long reasons,
which needs no switch in the product. `lab/stored.py` reads the ranks' files to show that a study got there. Nothing was lost or wrong, but three faults kept studies waiting. Each now has a scenario.

| What happened | In 0.4.0 | Cause |
|---|---|---|
| A second host went 13 s after the first, and maps stopped. | Went on | The new copies were not yet holders, and [a late shard with no holder up was never placed](absent-hosts.md). |
| Of five hosts, the second went in a blackout, and no leader could take over. | Went on | The awaited host kept its votes, and ranks that restart are doubted. |
| Of three hosts, one left half a second after another had returned, and commits stopped. | The same, in one study of three | The returning voter was dismissed between its greeting and its first report, for 66 ms. |

Fifteen studies are not counted, because the audit was at fault:

- Two took `shard-all` for a shard when they counted copies. The count now reads the shared logs.
- Seven never overflowed, and three more such trials were cut short. We guessed that retrying one field's largest runs would do it, but overflow is counted for a whole shard. Too low a `wet_share` does.
- One was stopped by a check that wanted exact maps' intervals to have no width, though rounded doubles widen them by a step. Six other records were checked again.
- In two, we copied the library over itself while solvers ran, and they crashed in that second.

One more lost its record when the machine's disk filled. `test_campaign.py` had been copying the whole build, through a link, for each false record.

## Twins, relays and first disks

The whole campaign was played for the first time in one day, and its old studies found nothing until the last round. Three findings came from faults that were written after reading a change, and aimed at what it had given up.

| Fault | What happened | In 0.4.0 | Mend |
|---|---|---|---|
| `twins_as_leaders_die` | Two twins in six were admitted to an attempt that had a solver. Only one of each pair could count. | Not tried; it has no early admission | [No admission before its entry](cost-of-a-run.md#a-run-a-second) |
| `calls_are_swallowed` | After a relay's lapse of 8 s, nothing was acknowledged in 60 s. With calls to ranks, some solvers were still waiting after two minutes. | Went on in 7 s | [Scouts](crowds.md#one-call-in-each-line): 13 to 15 s |
| `first_disk_returns:cut`, then a restore | The restore passed over that host's nodes. It wrote no invitation, or with `--data-dir` the study never served. | Restored | [The supervisor corrects the record](bugs/listed-host-with-own-directory-loses-its-ranks.md) |

The first needs the viewers stopped, since each read hastened the ledger. The third was missed by three studies in which the host could reach the others as it booted.

The lab also learnt scenarios, paired changes, weights, withdrawals, spills and continued runs. Its rates are multiples of 1/4096, so that every sum is exact, and a percentile or level must have the right bits.
Each version of the weights withdraws other runs, which is how the checker knows which one an answer used, and that it was not stale.

Eight studies are not counted among those that held, because the audit was at fault. Five began before the lab saved its weights, so their checker crashed. Three of those records were checked by hand, which showed the twins, and all were played again.
One wanted NaN for every statistic of no runs, but a `rate` is then rightly 0, and a `level`'s upper bound infinite. Two were controls on 0.4.0, whose files were held to the exact maps that it lacks.

The last round, on the final code, had two failures. Neither study has been changed.

**`plain-bundles` lost both copies of a shard.** Bits flipped on one host during a stop. Seven seconds after the start, with the status saying fully replicated, another host's disk was emptied. Three of eight shorter studies did the same.
In each, the rank had repaired the shards that it led, which it must load, and the lost shard was one that it only backed up. Files that a stop's index vouches for are not scrubbed in haste until 10 s after the start.
With 14 s more before the second fault, twelve of twelve held; eleven of those emptied another host. The guarantees count damage from when it happens, so this is no broken promise. But the status could withhold `fully_replicated` until those files have been read. It [now does](resuming.md#a-copy-counts-once-it-has-been-read).

**`long-runs` blamed two sound attempts.** The lab's solver does not sync its own checkpoint. After a power cut it began afresh, while Quorra's saves had reached checkpoint 2, so two jobs "got no further", as the guide defines it.
A real solver that loses a late checkpoint could spend all its attempts so. That is [mended](continued-runs.md#what-earns-a-free-job).

One export in a storm was refused with "in use by another `quorra run`", which misleads. [The cause](bugs/export-during-a-failover-is-refused.md) was found later.

The recorder's `forgetful` solvers now spill, so only the lab has unbuffered runs. They were later renamed `spilling`, and their runs must count.

## The audit of 0.5.0

**The lab had been loosened.** When `first_disk_returns` gained its cut, its study lost the uncut return of a second host, and the fault lost its own two waits of 60 s, which left only the 90 s between faults. Both are back, and the cut is a study of its own.

**The checker had gaps.** It passed over a file's extremes, exceedances, levels, rates and changes, and whether the file was stale. It did not look at weighted bounds, `/v1/epochs`, gauges that were left out, or the `rate` and `level` of no runs.
A study that ended before its faults counted as held. All of these are now checked, and each study of the campaign draws a fresh seed.

Fourteen promises had never been reached, because the lab has one solver and no mesh. Teaching that solver to write files, hold GPUs and end early would have complicated every study.
So `side_studies.py` plays small studies beside the lab's, and kills their nodes. `mishaps.py` has the new faults: reset links, packets changed under a right checksum, damaged spills, and a boot of the earlier release.

| Found by | What happened |
|---|---|
| Reading `_change` from the file; `options_are_combined` | With `sensitivity` and `compare_with` on one field, a study ran to its end, and then could write no `maps.nc`. Without that pair, 60 random combinations showed nothing. |
| `one-host`, and then `outages` | Six solvers ran in five places. Claims that got no answer in an outage took effect later, and the launcher started them all. |
| `mangled`, `long-runs` | A damaged spill, or a save that meets a failing disk, counts against `max_attempts`. No damaged value was sent. |

One older check was wrong. It wanted an exact exceedance to have equal bounds, and failed in two studies. In each a double had been rounded to the very threshold, so the upper bound rightly
allowed for that run. It now allows for such ties, in that bound alone, and both records pass.

Four new checks were wrong at first:

- A weighted mean's interval is as wide as ten steps of float32 at the largest value, and not at the mean.
- The CSV file gives a time and its units, and not a date.
- An expression is worked out at each send and then interpolated. The check had interpolated first, and now uses an expression for which both agree.
- Straight after a killed `quorra reweight`, the next may say "try again". Only `quorra run` is promised to resume at once, so `reweight` is now repeated.

A script that looked for its input with `/usr/bin/find` was given that input. It thus did not reach the known issue, and was not kept.

The first two findings were mended, and their studies held on `2ffb4ab9`. There the audit itself failed twice, and neither is mended, so both can recur:

- `all-together` met a tie at the threshold in a weighted map, whose checks do not allow for one. In one cell, the upper bounds of the exceedance and the rate were higher by a rate of 1/4096. The estimates were right.
- `steered-restore` had finished before `extended_unawares` could strike. `steered` did play that fault.

## Saturation, direct reads and later questions

This audit was of the changes after `48d7a039`: patience and pacing under overload, batched direct reads, wider shards, a stated error's longer blocks, neighbours' keys, windows and later questions.
It ran on `4374be4b`, `139cb9a5`, `74f93139` and `f0df0b31`, on four cores of a busy machine. It found no violation in 166 faults, 22,616 acknowledged runs and 15,364 answers.

**The layouts' meshes are small, and their runs are paced.** A read is queued only from 16 kB on, and pacing needs a backlog. So a separate recorder played studies of 30,000 or 60,000 cells and 10 steps on three ranks,
with 10 or 28 solvers that never paused. Each had a binned field with moments, a binned and weighted kept field, and a peak. Four also had a field with the default estimator or `error = 2`, two had footprints, and two ran without AVX-512.
Three viewers asked for random statistics, strides and boxes, one of them at pinned epochs. NumPy checked up to 300 cells of each answer, and at the end every cell of one step.
Told that one run in 4,000 had been half as deep again, the checker objected in its first answer.

Ranks and leaders were killed and paused, ranks were made to stutter, and one rank's files were flipped, zeroed, cut or wiped while it ran. No pin was lost.
In the three studies for which it was noted, the longest waits for an acknowledgment were 2.2, 6.2 and 8.5 s. The second followed kills of all three ranks, and the third a killed leader and a paused one.
Short disks, cuts and power were left to the layouts and to the campaign's `pins`, `too-wet`, `full-disks`, `all-together` and `sectors`.

| Also checked | Result |
|---|---|
| Three studies of `48d7a039` | The two that were stopped gave the same bits for every map after the upgrade. The one that was killed under load had every acknowledged run. All went on under faults. |
| 126 kinds of question, twice, 40 of them while runs arrived | All matched NumPy, or lay within their bounds. The study had two sets of weights, scenarios, withdrawn and absent runs, dry marks, footprints and short runs. |
| Conditions on texts | [Wrong](bugs/a-text-in-a-condition-is-read-as-a-parameter.md), and mended. |
| Freeboards, arrival times, `per_year`, `--which-run`, `--nearest` and annual maxima | All matched NumPy. |
| 21 windows of a live or stopped study, four rasters, and a deflated `maps.nc` | All matched NumPy, or the window's own NetCDF file. Five rasters from two archives matched the study's. |
| An import of a run that was saved again | It was left out when compressed, narrowed, flipped, transposed or given another fill value. With its NaN replaced by the field's `missing`, it counted twice, since the file's values differ. |
| A stopped solver that holds the neighbours' socket | Each later run took 0.25 s more, until that solver died. A forked child did not keep the socket. |

The checks of another user and another study at that socket were only read. A dataset has bounds for a rounded field's exceedance, but none for its rate.

**Not checked:** a long absence of one of three large servers, more than six ranks, restores, the launcher's files, the feed, the page, stratified intervals and total indices.

## The audit of 0.6.0

This audit was of the changes after `b932baa4`: shedding and copies, the fetching and quick start of handoffs, the binned decoder, etcd's timers and the launcher.
It ran on six cores of a machine whose load was between 30 and 400. [The totals](../docs/evidence/audit.md#the-last-run) are those of its last round, on `0daa8119`.

**What it lacked, and gained.** No layout had errors in the fields' units on only three ranks, and no fault struck during a repair. Imports and the launcher's takeover had tests, but no check of every
cell under faults. So it gained the layout `three-mixed`, five faults, the study `piles`, and `by_value.py`. Told that one run of 150 had sent another attempt's values, the last of those objected.

| Commit | What was played | Faults | Acknowledged runs |
|---|---|---|---|
| `8179d268` | Nine studies of the campaign, and the layouts `mixed` and `three-mixed` | 75 | 5,898 |
| `a59e67d1` | Four studies, and four layouts | 48 | 3,805 |
| `b2e00a25` and just after | Seven studies | 22 | 1,890 |

Both studies of `by_value.py` also held on the first two of those. No round lost a run or gave a wrong answer. These studies stalled or stopped:

| Study | Cause | Outcome |
|---|---|---|
| `thin` | An attempt that was put off, because the user's files changed while they were copied, left its 55 MB tree behind. The clients' disk filled, and `/v1/status` gave no reason. The error for one write ended in "Success". | Both were mended, in `b2e00a25` and `e3a92ad5`. |
| `long-runs`, twice | After a power cut of the launcher's host, a later job was expected to remake a dead end for a folder that had vanished from `/tmp`. Four trials without a power cut, and one with, did not show it. | Mended in `ef24d4e3`. |
| An import | After `kill -9`, its servers stayed up, so the next import left them up and wrote no `maps.nc`. | Mended in `56a605e1`. |
| `piles` twice, and an upgrade | The clients' disk filled again. The audit's own growing record lay beside the solver, so attempts got copies of it, and kept them when the original had changed. It may have helped to fill `thin`'s disk too. | The record is now a nameless file until it is saved. |
| A study with `runs_are_not_stored` | It was given 120 runs, and the probe needs 250. | The audit's mistake. With 300 it held, at 1.93 bytes a value and copy. |
| `long-runs`, on `0daa8119` | One attempt was charged, 11 s after the launcher had restarted from a power cut, because the solvers' shared record "was written while it ran". | Open, and the cause is not known. |

**A pile of handoffs was hard to make.** A start reads only the newest 128 MiB at once, so the fault needs more than that. A long `rank_timeout` does not help, since a frozen rank is shed within seconds.
Slow links between the other two ranks keep the repair going, but slow the commits too. With five runs at once the pile stayed too small, and with 24 it did so twice, when the leader's link was a slow one.
The fault now freezes the rank on the leader's host, and asks for 145 MB in place of 200. This kernel has no `netem`, so the links are narrow but have no delay.

**The list of promises** gained 29 rows, and a column of evidence. Earlier lists counted only the audit's record, and left 99 of 203 unchecked. This one also counts named tests of the suite, so its totals cannot be compared with theirs.
The tests were chosen by their names, and only about twenty were read. Some rows were put in plainer words, and some limits were brought up to date. D109 now covers the whole model.

| Rows | Change | Why |
|---|---|---|
| B15, D1, D107, D121, D164 | No longer broken | D107's fault is mended. A missed input does not bear on B15, nor a false end on D121. The faults of D1 and D164 lie within those rows' own limits. |
| R5, D118, D132, D145, D210 | Now broken | A known issue or a stated limit contradicts each. |

## Earlier figures

### The campaign, for twins, relays and first disks

Of 125 promises, 86 held, 25 were broken and 14 were not reached. The 73 studies that held had 350 faults, 39,983 acknowledged runs and 75,061 answers.

### The campaign, for snapshots, bundles and absent hosts

Its four violations are [the three faults above](#snapshots-bundles-and-absent-hosts). Of 112 promises, 87 held and 25 were broken. Sixteen studies were not played.

| Commit | Studies | Faults and probes | Acknowledged runs | Answers checked | Violations |
|---|---|---|---|---|---|
| `99b891d6`, "Let a returning host keep its vote until it follows" | `five-hosts`, `plain-bundles`, `upgrade-late`, and parts of `absent-hosts` and `cuts` | 17 | 1,329 | 3,082 | 0 |
| `987019c4`, "Spend the audit's overflow with too low a wet share" | `absent-hosts`, `batch`, `bundles`, `compound`, `cuts`, `one-host`, `overflow`, `plain-bundles`, `probes`, `readers`, `snapshots`, `steered-restore`, `timings`, `too-wet`, `unequal`, `upgrade`, `upgrade-killed`, `upgrade-late` | 90 | 7,862 | 16,203 | 1 |
| `55c3b2e4`, "Await a host only while another could be lost too" | `absent-hosts`, `edits`, `leader-cut-off`, `snapshots`, `too-wet`, and three like `five-hosts` | 34 | 2,533 | 6,785 | 1 |
| `8a55654e`, "Hold fewer windows at once in a scan of kept values" | `bundles`, `full-disks`, `many-edits`, `pins`, `plain-bundles`, `sectors`, `upgrade`, `upgrade-late`, `upgrade-restore` | 41 | 3,610 | 10,364 | 0 |
| `bd7fabf0`, "Record the export benchmark's figures" | `little-memory`, `members`, `readers`, `replicas`, `shared`, `two-hosts`, `upgrade`, `upgrade-killed`, and three like `compound`, `five-hosts` and `too-wet` | 56 | 5,788 | 12,548 | 1 |
| `5093c84c`, "Export while the disk writes, and split export.cpp" | `absent-hosts`, `bundles`, `calls`, `full-disks`, `old-disks`, `pins`, `plain-bundles`, `quotas`, `sectors`, `snapshots`, `unequal-triple`, `upgrade-late`, `upgrade-restore` | 70 | 6,827 | 15,043 | 1 |

### The layouts

`scripts/bench all-faults --jobs 18` took 20 minutes on `c64ae66`, on 32 cores that other tests kept overloaded. It struck 644 faults in 18 layouts, and checked 25,211 acknowledged
runs and 66,102 answers. **There was no violation, and no run was lost.** The slowest failover took 4.1 s for one node, and 7.7 s for one host. A run just before, on `38dc43c`,
was as clean. [faults.json](../bench/results/faults.json) has each layout's seed and figures.

**Some of its checks were eased after their first run,** on `00f9e37`. That struck 569 faults,
and checked 16,738 acknowledged runs and 45,295 answers. **No percentile, moment or kept value was wrong, and no run was lost. But four of the 18 layouts
failed, with 55 violations,** all from faults and checks that were new.

| Layout | Violations | Cause |
|---|---|---|
| `stated` | 1 of `study_goes_on` | **Quorra's, and not mended.** With every disk short, late shards had no room to catch up, so no whole map could be read until there was room. The guide had promised otherwise, and now [says so](../docs/guide/operations.md#disk). The fault now allows it. |
| `five` | 50 of `study_goes_on` | The rig waited for the claim of a launcher that it had killed, and then gave up with the study paused. |
| `launched` | 1 of `late_shards_are_explained` | The rig expected short disks to stop the commits, but they went on. |
| `fields` | 3 of `shares_fit_the_runs` | With under 40 runs, three cells' shares were up to 0.76 off, beside a margin of over 2. Below 100 runs the check now allows a share's own margin, and skips a cell where one is over 1. |

In that run, the slowest failover took 3.0 s for one node, 14.3 s for one host, and 9.9 s for several faults at once. The 14.3 s were a `host_cut_off` in `crowd`, whose logs were not kept.
Six more of those took 1.1 to 10.2 s, the longest when the leader was cut off and etcd was slow to answer its successor. The other layouts took at most 7.1 s for a host.
