# What a run costs the leader

**The aims** were 1,000 short runs a second, or 300 through the launcher; and, at a run a second, 0.02 cores for coordination and 0.01 when idle. **The last two are missed:** [the latest trials](#keys-from-a-neighbour) gave 0.024 to 0.029 and 0.014 to 0.018, on a slower machine than the earlier 0.023 and 0.012. Every figure here is from a busy machine of 32 cores,
so the rates are floors, and only the CPU times say much.

## Short runs

`scripts/bench short-runs` keeps 600 runs under way that take no time. A run costs the coordinator 2.9 to 3.8 ms, the two ranks 1.1 to 1.7 ms, etcd 0.1 to 0.2 ms, and its solver's library 4.4 to 5.2 ms.

The guess was that the ledger or the leader's step sets the limit. But 85% of the coordinator's time is the run's one key exchange, with P-384. That has four threads.
Epochs had 45 to 113 runs, and may have 128.

Two thirds of a run's life went on attaching, and the sequencer gathers admissions for up to 150 ms. [Appending as soon as 16 operations wait](../experiments/full_entries/append_when_full.patch) was timed alternately, for 6 s each:

| Runs a second | At a load of 23 to 29 | At 66 to 112 |
|---|---|---|
| As it is | 1,227, 1,235, 1,237 | 847, 457, 210, 394, 363, 977 |
| With the patch | 1,728, 1,358, 1,046 | 1,178, 303, 388, 420, 686, 382 |

It doubles the entries, and the load hides any gain, so it was left out. It passes the simulation. **Next:** time both on an idle machine, and with `crowd`, since the leader and every rank walk all open attempts at each entry.

## Through the launcher

`scripts/bench short-runs --launcher --runs 3000` makes each run a process. We expected the claims' round trips, or the sweeps of `/proc`, to set the limit. `strace -T` showed neither: under a load of 120,
a start waited 9 ms for a sync of the folder `runs`, 5 ms in `vfork`, and made 109 calls of `readlink`, for words of its command that name no file. Each row's trials were alternated.

| Change | Load | Runs a second, before | After |
|---|---|---|---|
| No sync, since the attempt's own folder never had one; and one call for such a word | 70 to 103 | 90, 91 | 137, 129 |
| Then, 16 starts side by side | 54 to 106 | 253, 270, 166 | 344, 268, 187 |

The load decides more than the second change does. With the first alone, one trial at a load of about 50 gave 309. Three traps shaped the second:

- A process that is started while the launcher copies a program would hold it open for writing, and that could not then be run. So all 16 are prepared before any starts.
- A solver may ask to be killed when its parent ends, and the kernel takes that to mean the thread. So the threads last.
- A start may be refused, which must cost its run nothing. So the launcher still waits for each group.

**Next:** claim the next runs while these are being started.

## A run a second

`scripts/bench paced --cells 20000 --concurrency 300 --windows '' --window-s 20 --no-pin --no-sink`, old and new side by side, three times. The new build also had other changes, to the ranks.

| Cores | Before | After |
|---|---|---|
| `coordination_cores` | 0.035, 0.033, 0.032 | 0.023, 0.024, 0.022 |
| `idle_cores` | 0.022, 0.018, 0.019 | 0.015, 0.012, 0.012 |
| `ack_p99_s`, which in so short a window is the worst | 0.14, 0.40, 0.16 | 0.35, 0.51, 0.15 |

We had blamed ticks and heartbeats. But by the threads' own counts, two fifths of the idle time went on polling files. A bare wake costs 60 microseconds here, and one that looks at a lock 400.
Each change has threads of its own, so these are its gain by itself, in milliseconds a second, from one trial before and one after. The later idle trial had half the load, which alone saves about a fifth.

| Change | Thread | Before | After |
|---|---|---|---|
| Locks beat once a second, and not twice. They still lapse after 3 s. | Six keepers, idle | 4.8 | 1.4 |
| A node reads the directory only if two `stat` calls show a change, or every 5 s. It knows that its supervisor lives while that is its parent. | Six housekeepers, idle | 4.4 | 1.7 |
| The study's file is followed once a second. | Follower, idle | 0.8 | 0.2 |
| The supervisor is told of a child's end by a signal, and otherwise ticks twice a second. | Its loop, idle | 1.8 | 1.0 |
| A calm leader ticks every 250 ms. An overdue report or renewal ends the calm, so no failure is noticed later. | Its loop, idle | 2.7 | 1.1 |
| The high-water mark is overwritten, one twin after the other. | The leader's writer, paced | 2.1 | 0.6 |
| One entry for a run | etcd, its gate and the leader's client, paced | 13.0 | 11.1 |
| That, the calm, and visiting only the attempts and callers that changed | The leader's loop, paced | 15.4 | 12.7 |

The paced rows were taken under `perf`, which inflates them. Loops also set their alarm once for all the tasks that fall due together, which was not measured by itself.

**One entry.** Holding the `Admit` for the next `Commit` would keep every rank of a solver waiting. So the solver is admitted first, if the ledger is sure to agree, nothing else is on its way there, and more than 32 runs
are under way. The `Admit` waits an eighth of their mean age, up to 2 s. We had feared two solvers for one run after a change of leader; but the ledger still takes only one, and the other wastes a few seconds.
A read ends the wait, so that nobody sees an attached run as waiting. **So a launcher, which reads twice a second, takes most of this gain away,** and has an entry for its claim besides.

**It was taken out again** ([the patch](../experiments/full_entries/admit_ahead.patch)), so the figures above include a gain of 2 to 4 ms a second that is gone. The audit killed the leader just after an admission, among 60 runs under `quorra run`,
and started a twin of that solver. Two twins in six were admitted to the same attempt. No map was wrong, but the guarantees say that an attempt admits one solver unless etcd loses its data, and that every attempt's end is announced.

With 30 ranks on 5 hosts, twice each, `host-faults` had longest waits of 0.36 and 0.73 s, against 0.74 and 0.81 before. `new-leader` declared no rank down in either.
In a short `tail`, eight faults of the leader's process or host kept runs waiting for 1.7 to 4.5 s, against 1.4 to 4.7 before, and readers for up to 11 s, against 10.

**What is left.** At that pace, the run's key exchange takes 4.5 ms, which is the site's choice of P-384. The leader's profile is flat, and a quarter of it is `sendmsg`; longer rests would delay the notice of a dead run.
When idle, etcd takes 4 ms a second, and each of its two threads wakes 20 times. A study on one host could do without it, which is the next large step. Each rank's loop takes 1.3, and could skip idle ticks.

## Keys from a neighbour

**The problem.** In a profile of `short-runs`, the run's one key exchange was over half of all the time of the servers and solvers together. A solver is a new process, so it has no [resumption key](crowds.md#resuming).
Each sender of a run with many ranks has an exchange too, with a rank. On three real servers at 13 runs a second, exchanges took 0.05 cores of the coordinators and 0.09 of the ranks.

Only the last of these ways was built. The others were weighed by argument.

| Way | Verdict |
|---|---|
| Use X25519, whose multiplication took 0.044 ms here against P-384's 0.88 | The group is the site's choice, and this machine's settings put P-384 first. |
| An exchange of our own in the site's group, which reuses the listener's key for an hour | It would save the listener up to two multiplications of three. But it would replace TLS's handshake by a private one. |
| No exchange on loopback | A tunnel can end there, and root can record it. The secret alone would then open the link, and with it the resumption keys. |
| A key in the job's environment, or in the kernel's keyring | It would outlive the study's processes, or lie on the shared disk in a batch script. |
| A descriptor that the launcher hands down | The launcher has no links, and so no keys. `mpirun` and Python's `subprocess` close descriptors. |
| **Ask a process on the same machine that already has the key** | Chosen. |

A coordinator, or else the first solver that has keys, listens at an abstract Unix socket, as [neighbours.h](../src/platform/os/neighbours.h) specifies. Each side checks that the other is the same user, and proves that it has the secret.
The key still exists only in the memory of the study's processes, and every link that crosses a network is opened as before. A solver's first link is now usually a resumed one, whose forward secrecy comes up to an hour late, as its other links' already did.
If nobody answers within 0.25 s, the solver has its exchange.

`scripts/bench short-runs --seconds 10`, in turn, with everything on three cores of a Xeon at a load of about 115. Every answer was right. The later build also has other changes to the ranks.

| | Before | After |
|---|---|---|
| Runs a second | 171, 160, 157 | 416, 716, 661 |
| The coordinators, ms a run | 4.7, 5.2, 5.4 | 0.83, 0.55, 0.64 |
| Two ranks | 2.5, 2.5, 2.9 | 1.4, 1.2, 1.3 |
| etcd | 0.46, 0.47, 0.56 | 0.11, 0.08, 0.09 |
| The solver's library | 6.5, 6.5, 7.3 | 2.3, 1.8, 2.0 |

The ranks and etcd gain because runs now come fast enough to share entries and epochs. With this change alone, one pair with 200 runs at once went from 233 to 858 runs a second, and the coordinators from 3.9 to 0.45 ms.
Through the launcher, with 30 at once, one pair went from 28 to 37 runs a second.

`paced`, with the options of [the last section](#a-run-a-second), side by side, three times:

| Cores | Before | After |
|---|---|---|
| The coordinators | 0.017, 0.018, 0.021 | 0.014, 0.013, 0.016 |
| `coordination_cores` | 0.029, 0.029, 0.034 | 0.024, 0.024, 0.029 |
| `idle_cores` | 0.013, 0.015, 0.017 | 0.014, 0.016, 0.018 |

**Both bars are still missed.** etcd and its gate take 0.009 to 0.011 of the first, and about 0.005 of the second. The leader's profile is flat: its steps are 14%, waiting 14%, sending 11%, libcurl 7% and the high-water mark 6%.

**Who gains.** A run gains if a coordinator or another run of its study is on its machine: on a workstation, or where jobs share nodes. A run that has its nodes to itself, as in Lockgate, still has its exchanges, which are about 0.01 ns a value there.
A benchmark on one machine always gains, so it no longer shows that cost. Nor does `crowd` still make the leader do thousands of exchanges; the unit tests of the network and the simulation do.

**What gained nothing.** HMAC is now 11% of the leader's time in `short-runs`, much of it in finding the algorithm by name. Copying a prepared context took 1.62 microseconds a digest, against 1.66 and 1.71, so it was left out.

## Supervisors and watchers

With 42 hosts in network namespaces, a supervisor took 2.8 ms a second, whether or not runs came. We had expected gossip to lead. But a fifth went on choosing the coordinators anew each second, from every host's nodes, only to learn
whether this host should copy the high-water mark. That choice is now kept until the roster changes. Its thread went from 0.8 to 0.4 ms a second, and the supervisor to 2.6, in one trial each, the later at a higher load.
The rest is one call a second to another host, and two looks a second at the directory and the locks. Those periods decide how soon a fault is noticed, so they stay.

A job's [watcher](job-watcher.md) took the library's check in `finish` for [a visit](looks.md), since that comes by the link. It then went through all of `/proc` to find the visitor, just before it exited. It no longer looks once the job has ended.
With 700 processes on the machine, `readlink` and `getdents` fell from 22% of a launched study's samples to 3%. The rate hardly moved, from 37 to 38 runs a second, in single trials of different lengths.

## A sole member's timers

**The problem.** On an idle Zen 5, a run of the flood at 1 cm cost 133 ms, of which coordination was 29. With no runs at all, the servers took 19 ms a second.
We counted each thread's time and wake-ups, hoping for polls that could be events. **Only one safe change gained as much as 1 ms.**

The trials played `paced`'s timetable on 20,000 cells, with 300 runs in flight, for 40 to 60 s after 30 s at the real pace. The studies that are compared ran side by side, on four cores
of a machine at a load of 30 to 70. Figures are milliseconds a second. Studies side by side differ by up to about 0.5 for no reason.

| etcd's own process, one trial each | Idle | Paced | Wake-ups a second, idle |
|---|---|---|---|
| As it was: a heartbeat of 20 ms, and 50 ms of timer slack | 4.6, 4.2 | 6.8, 6.8 | 43, 49 |
| A heartbeat of 50 ms | 4.7 | 6.4 | 43 |
| Of 100 ms | 3.9 | 6.1 | 37 |
| Of 200 ms | 3.5 | 5.8 | 34 |
| A slack of 125 ms | 2.6 | 5.7 | 24 |
| Of 250 ms | 1.9 | 5.2 | 12 |

We had blamed the heartbeat. But etcd has other timers, and Go's monitor thread wakes once in each period of slack whatever they are. So the slack decides.

**Slack alone slows every start,** since a sole member waits for several ticks before it elects itself. Only a privileged process can change another's slack afterwards.
But Go runs the timers that are due whenever it wakes. So the member manager now connects to etcd's unused peer socket every 25 ms, until etcd serves.

| Seconds until etcd alone answers; medians of eight | Without data | On its data |
|---|---|---|
| 50 ms of slack | 0.24 | 0.45 |
| 150 ms | 0.68 | 0.99 |
| **150 ms, and woken** | **0.12** | **0.20** |

`quorra up` went from 0.71 to 0.57 s for a new study, and from 0.62 to 0.51 s for a stopped one, in medians of six alternate trials.

**We chose 150 ms, and not 250.** On one of Go's threads, a call that arrives during a slow sync waits until the monitor has woken twice, and the client tries again after 400 ms. That bound is by argument.
With every sync delayed by 1 s and writes without a pause, the slowest of 30 renewals took 1.95 s with the old slack and 2.02 s with the new. Five leases of 1 s, polled as a standby does, lapsed after 1.0 to 1.5 s with either.
Members that have peers keep 50 ms, because their heartbeats must be punctual. So a study on several hosts gains nothing.

| etcd and its member manager, in three pairs | Before | After |
|---|---|---|
| Paced | 9.6, 9.7, 9.4 | 8.0, 8.1, 7.8 |
| Idle | 5.9, 6.6, 5.7 | 4.5, 4.5, 3.9 |
| Wake-ups a second, paced | 71, 72, 71 | 47, 46, 45 |
| The median acknowledgment, ms | 79, 80, 77 | 79, 77, 78 |

**Both bars are still missed:** coordination came to 23.5 to 24.0, from 25.2 to 25.6, and all the servers when idle to 14.9 to 16.0, from 16.4 to 18.1.

**What gained nothing.** With huge pages for glibc's heap, the coordinators took 11.9 and the ranks' loops 16.7. With larger caches and no fast bins, they took 12.0 and 17.2. Two studies with neither took 11.7 to 11.8 and 17.4.

**What is left.** These figures were taken under `perf`, which inflates them. The leader's and the ranks' are from Lockgate's full share. We changed none of them.

| Where | ms | Why it stays |
|---|---|---|
| etcd's JSON gateway | 3.3 | [gRPC](by-the-second.md#grpc) would work in fewer places. Two of the nearly five calls a second are entries, and the rest renew leases or look for faults. |
| The coordinators' sending, and receiving | 2.7, 2.3 | About 90 messages a second each way, mostly with solvers. Longer rests would delay the notice of a dead run. |
| The leader's steps and ticks | 2.9 | The largest part, the epochs, takes 0.6. |
| The ranks' passes over their shards and senders | 7.9 | Walking the running attempts at each entry takes 0.8, and refitting the slots 0.8. The rest is as thinly spread. |
| The ranks' reports | 1.7 | They are also the heartbeats. |
| Copying the high-water mark to the user's home | 1.2 | It has no twin there, so overwriting it could tear it. |
