# Late shards: no acknowledgment waits for one rank

**The problem.** An epoch needed every copy of every shard. On 8 machines with Lockgate's share each, a calm
acknowledgment took 0.3 s, and each kind of rank fault stalled all of them for 10 to 25 s. Little of that was spent in
noticing the fault. The rest went to copying, replaying and moving shards back, so no better detector could have helped.

## The designs

A shard's state is a function of the manifest, so it can be computed after the acknowledgment if its values are safe.
Three ways of keeping them safe were compared on paper.

| | A reserve for each shard | **Any rank may keep them** | A third full copy |
|---|---|---|---|
| Roles in a placement; ways to commit; kinds of record | 3; 3; 2 | **2; 1; 1** | 2; 2; 2 |
| New in the ledger | the reserve, and its release | **nothing** | the release |
| If the stand-in is in trouble too | wait, or move it | **name another** | wait |
| Extra MB a run while one of Lockgate's ranks is dead (calculated) | 171 | 240 | 160, and always half as much writing again |

Any keeper won for being the simplest. A third copy would still need handoffs, because backups cannot fold. What we give up
is that a backup cannot answer for a handed-off epoch, so a map of those cells waits for the promotion, where it used to
be answered at once from an epoch that stood still. The nearest relative is Taurus, whose log goes to any healthy stores.

Letting etcd alone decide, without the ranks' quorum, was modelled too. It either waited for an operator after a power cut
or lost an entry, and mending that rebuilt the quorum.

The rules were first modelled in Spin (`tests/model/epoch.pml`) and tried in a throwaway prototype in the simulation, where the
longest wait over nine kinds of fault fell from 14.2 s to 1.6 s. The prototype found that a batch must be judged whole: with one
run only staged and another only handed off, no primary could ever fold the epoch. It also found that a rotten handoff keeps
its disk "lost", and that with a fixed hedge a saturated study without faults handed off 3.6% of its values.

## What changed between the prototype and the code

- **A move no longer undoes a proposal.** Any primary's record of an epoch serves, so the proposal lost its placement.
- **`whole` stayed one list for each rank.** The prototype had one for each shard. We thought that nothing needed it, and
  [were wrong](#the-seconds-after-a-promotion). Shards are reported as prepared one by one only after 200 ms, or when something is late.
- **Loads got threads of their own.** They shared a queue with the folds. Every heir of a dead rank would have been late at
  once, and then nobody is.
- **A rank that is not up is not waited for at all,** where the prototype waited a hedge for everything.

## Four things that went wrong

**A busy study turned into a store of runs.** The first scenario of a saturated study gave each job in the simulation a typical
0.3 s, and so, by the simulation's habit, up to 12 s now and then. Its keepers took 1.2 million values for 0.6 million sent.
There were two causes. Once one rank was late it was left out of "few others", so the ranks were given up one by one. And a
late shard never caught up, because it folds no faster than those on time, while commits no longer waited for it. Now the
ranks that are already late count towards the few, and each run waits a hedge for a late copy that is making progress. That
scenario was no fair model of a study without faults, so two others replaced it: one in which all ranks are equally slow, and
one in which a rank pauses.

**A dead run was never fenced.** Its half-made handoffs filled a small budget. Commits then counted as blocked, which paused the
timer that would have fenced it and freed the budget (one seed in the first 4,800). Timers now pause only if a *new* run could not be
committed.

**A backlog's handoffs all arrived last.** On 8 machines that were saturated by page faults, a rank was shed with about 20 runs
sealed. All were handed off at once, the keepers took 1.5 GB each, and no run was committed for 20 s, although the heirs had loaded
their shards after about 5. Runs now take turns, two at a time or 64 MB for each rank, and orders are withdrawn once nothing is late.

**Runs waited longest after the heirs had loaded.** On 8 machines at the full share, a run that was handed off took 0.8 s, but
2.4 to 2.9 s in the seconds when the heirs were loading and catching up. We did not isolate the cause, and removed three
suspects. Each run waited a hedge for copies that were gaining anyway; now only those that have gone a hedge without gaining are
waited for. The longer order that followed made the solver open new links, and a keeper could drop what had half arrived; it now
waits a second. And loads competed with the handoffs for the processor; they now have a lower priority.

## The seconds after a promotion

Those three changes were not enough. At the full share, killing a rank still made runs wait 2.5 to 4.3 s with 8 ranks, and up to 6 s with
three. This time the leader logged, five times a second, which rank each run was waiting for. There were two causes.

| The trace showed | Because | Now |
|---|---|---|
| All but two of a backup's records came in 0.3 s, and those two after 1.6 s | It was also rebuilding shards from their primary, and they queued behind tens of megabytes on the one link | Old records, checkpoints and handoffs wait until the link is idle |
| A run's handoffs were synced after 0.6 s, and it was proposed after 1.8 s | An heir reported a run only once it had the values of the shards that it was loading too. Ten runs were sending those again, beside the handoffs | It asks for a shard's values once that is loaded, and leaves shards that are behind out of its report. Loads leave one core free |

A second link for copies would also have mended the first, but doubles the descriptors that ranks need for each other. One transfer at a time
would have slowed the copies of small studies. Neither was built.

The longest wait, on separate machines at the full share, from one trial of each fault:

| | Killed | Down for 12 to 20 s | Paused |
|---|---|---|---|
| 4 ranks, with the first change | 4.0 s | 4.0 s | 2.7 s |
| 4 ranks, with both | 1.0 s | 1.2 s | 1.8 s |
| 3 ranks, with the first change | 4.8 s | 5.9 s | 5.0 s |
| 3 ranks, with both | 2.0 s | 6.0 s | 2.2 s |

In the 6.0 s, one solver's machine could not get its handoffs to one of the only two keepers, while the other machine's runs took 2.2 s at most.
We think that the path between the two was full, and that later runs shared it with the earliest. [A later section](#the-figures-of-030) has the final figures.

## Quick runs

The handoff budget was a rank's share of 96 runs, which assumed a run a second. In `slow-rank` at 45 runs a second it was full before the slow rank had been
shed. Those trials, on 8-core machines, later filled their disks, so we give no figures from them. We raised the least budget from 256 MB to 2 GB. The next run
still had a p99 of 19.5 s, so the budget was not the whole cause. [Later changes](slow-rank.md) brought it to 4 s.

## The hedge

It began as 1 s, or twice the time for which runs at the front of the queue waited for most ranks. `throughput` then handed off
nothing with 4, 8 or 16 ranks, on a machine with a load of 60 to 120 on its 32 cores. `overload` on that machine handed off 1.7%. There
a run spends seconds in the queue, which the hedge did not see. So the hedge is now also half of the time in the queue. It learns
only while nothing is late: runs that wait a hedge lengthen the queue, which would lengthen the hedge.

## The figures of 0.3.0

`scripts/bench tail` ends one run each second, whatever the servers do, while 13 faults strike in turn. Each of 8 ranks has a host to itself,
the solvers have 8 MPI ranks, and a viewer asks for a whole map each second. The time after each repair counts, and the answers are
checked bit for bit. **On separate machines with Lockgate's share each, no run waited more than 2.5 s.** In 0.2.0 each fault of a rank
stalled every run for 10 to 25 s. Shortened runs on one machine meet every bar too. With 40 runs a second, [`slow-rank`](slow-rank.md#each-phase-in-030) has a p99 of 4 s, and misses its bar of 3.

### On separate machines

Each rank had a shared virtual machine of 4 cores, with a tunnelled network. The settings were the defaults, and a fault lasted 20 s. This is one
trial of 591 runs, on `56d0d31`. [bench/machines](../bench/machines/README.md#the-tail-of-the-acknowledgments) tells how to repeat it, and
[tail-machines.json](../bench/results/tail-machines.json) has every figure.

| Fault | Longest wait of any run | Longest without a whole map | Longest short of a copy |
|---|---|---|---|
| None, the end of the warm-up included | 1.1 s | 0.9 s | |
| A rank killed, and restarted at once | 1.2 s | 2.6 s | 5 s |
| The same, after 5 s | 1.9 s | 1.3 s | 8 s |
| The same, after 20 s | 2.0 s | 3.6 s | 8 s |
| A rank paused | 1.7 s | 4.9 s | 9 s |
| Its disk at 20 MiB/s | 1.5 s | 4.8 s | 10 s |
| Its link at 100 Mbit/s | 2.1 s | 6.0 s | 17 s |
| Its processor at a tenth, with which it kept up | 0.6 s | 0.8 s | |
| Its host cut off | 2.0 s | 5.0 s | 13 s |
| Its host cut off from the other servers alone | 1.7 s | 3.9 s | 6 s |
| Its machine destroyed | 2.1 s | 6.6 s | 17 s |
| A rank joined; a rank drained | 0.5 s; 0.6 s | 1.3 s; 0.8 s | |
| The host that leads the study cut off | 2.4 s | 8.1 s | 13 s |
| **The bar** | **3 s, or 5 s for the leader** | **15 s** | **60 s** |

The median wait was 0.2 s and the p99 2.0 s, against a bar of 3 s. Nothing was handed off when calm, and 3.8% of all values overall. No run
was lost, no healthy rank was shed, and no answer was wrong. The runs took 10 s, not five minutes, so 10 were staged at once where Lockgate has
up to 24. Nobody has yet tried this with 48 ranks.

**A saturated study.** With 64 runs at once from its first, and no fault, the same machines took 200 runs in 69 s, and shed no rank.
[An earlier version collapsed](shedding.md#a-healthy-study-that-collapsed) there.

#### A third copy

Two studies met the same faults side by side, before [the last change](late-shards.md#the-seconds-after-a-promotion) to promotions.
The second had a `checkpoint_log_ratio` of 1, not 2, to fit its disks, which adds to its writing and shortens its loads.

| | `replicas = 2` | `replicas = 3` |
|---|---|---|
| The wait: median, p99, longest | 0.15, 2.2, 2.8 s | 0.19, 2.1, 3.9 s |
| Longest without a whole map; short of a copy | 8.8 s; 15 s | 5.9 s; 13 s |
| Values handed off, overall | 3.4% | 4.9% |
| A rank when calm, early in the study: cores; MB/s written; MB/s sent | 0.43; 74; 48 | 0.47; 151; 112 |

So a third copy buys no shorter wait. It buys the loss of a second disk, and somewhat quicker maps when a rank is slow or killed, since
a second backup can answer. It takes half as much disk again.

#### Three or four ranks

Each survivor then inherits a third or a half as much again. These are from five or six faults each at the full share, on `6f4a273`, and their answers were not checked.

| Ranks | Longest wait: a rank's fault; the leader's | Slowest whole map from a coordinator that could be reached |
|---|---|---|
| 4 | 2.6 s; 3.1 s | 12 s |
| 3 | **6.0 s** for one run, and otherwise 2.2 s; 2.0 s | **17 s**, with a slow link |

### On one machine

Here the hosts are network namespaces with three cores each, on an otherwise idle machine of 32 cores with AVX2. They share one disk, and each
rank has a third of Lockgate's share. The runs were shortened, with faults of 10 s and only 2 s of rest after each. Each run of this version had 9 of the 13 faults,
after 150 earlier runs, and the latest two had all 13 between them. Each of 0.2.0 (`a19f15a`) had only two, after 100, which flatters it. [tail.json](../bench/results/tail.json) has each fault.

| Figure | 0.2.0, three runs | `f2c2f9d`, three runs | The latest: `00f9e37`, `2bc7f0d` | Bar | |
|---|---|---|---|---|---|
| `ack_p99_s` | 5.8, 10.5, 10.3 | 3.4, 2.5, 2.8 | 1.4, 1.2 | 3 | met |
| `rank_fault_longest_wait_s` | 5.8, 5.8, 10.3 | 3.6, 3.1, 3.1 | 1.4, 1.2 | 3 | met |
| `leader_fault_longest_wait_s` | 10.5, in one | 2.5, 2.3, 2.2 | 2.1, 1.5 | 5 | met |
| `longest_read_outage_s` | 3.5, 8.8, 5.2 | 14.0, 7.0, 9.7 | 8.6, 7.2 | 15 | met, but no shorter than in 0.2.0 |
| `longest_short_of_copies_s` | 11, 12, 5 | 17, 17, 17 | 15, 18 | 60 | met, but longer than in 0.2.0 |
| `handed_off_share`, when calm | | 0, 0, 0 | 0, 0 | 0.001 | met |
| The same overall, with hardly a calm moment | | 0.15, 0.16, 0.18 | 0.11, 0.11 | | |
| `runs_lost`, `healthy_ranks_shed`, `violations` | 0 | 0 | 0 | 0 | met |

`f2c2f9d` missed the first two bars. [The changes for quick runs](slow-rank.md) came after it, among others, and we have not measured which of them helped.
The time short of copies errs on the long side: it lasts until *no* shard is short, and is sampled once a second.

## The rules in full

These are the details of [the protocol](../docs/internals/protocol.md#late-shards), as of 0.5.0.

Only a run's first MPI rank hears the leader. It passes each order on to the other senders, in the reduction in which they wait. So it
does with new routes, which the leader sends to sealed and unbuffered attempts: a primary that is cut off from the leader could
never tell its senders that it has been replaced.

Catching up gives way to commits: a primary asks solvers for a shard's values only once that is loaded,
and old records, checkpoints and handoffs wait until their link is idle.

A draining rank takes no new ones, and
retires only when it has none. An unbuffered attempt cannot be handed off, so it waits for all its holders, and its proposal
makes way for any run that need not.

**Who is late** affects only speed, so a wrong verdict costs a few megabytes
([`lateness.cpp`](../src/coordinator/commit/lateness.cpp)). The **hedge** is 1 s. In a busy study it grows to twice the time for
which recent runs have waited for most ranks, or half of the time for which they have queued.

- A copy is late if its rank is not up, or if it lacks an epoch that is a hedge old. If it works through its epochs without
  gaining, each run still waits a hedge for it. In a saturated study it would otherwise never catch up.
- A rank is late for a run that has waited a hedge for it and few others, which means one host or a quarter of the ranks. With up
  to half, it takes four hedges. For five hedges afterwards, other runs wait only half as long for that rank.
- A rank is late for every run once it has missed two reports, or its whole host has missed one.
- A keeper is judged in the same way, and another is named beside it. Nothing is handed off unless that makes up every copy,
  and the runs of a backlog take turns.

These rules keep handoffs safe. Handoffs are scrubbed but never copied again, because catching up is their repair.

| Rule | Without it |
|---|---|
| A keeper deletes a handoff only when its published ledger shows the attempt fenced, or committed by an epoch that every holder of every shard has. While disks are short, its own shard is enough. | A keeper whose ledger was behind would delete a run that counts. |
| It deletes one of an unknown attempt only once it has caught up. | The same. If it never did, what a restore left would hold up its drain for ever. |
| A holder's report counts only if it knows the present placement. A former holder's never does. | The rank might still obey an old order to delete that copy. |
| A primary is counted on for a batch only if it has all of it. | With one run only staged and another only handed off, nobody could fold the epoch. |
| A batch with handoffs is small enough for its record to fit uncompressed. | A late primary might have to refuse an epoch that counts. |
| A keeper that has used up `server.handoff_disk` takes no more until the late shards have caught up. | A shard could stay a whole budget behind for ever. |
