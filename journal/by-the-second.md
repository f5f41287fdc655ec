# What is paid by the second

**The problem.** With frozen keys, folding one run a second costs a rank about a tenth of a core. Everything that merely waits then
matters. `scripts/bench paced` on 0.2.0, on an idle machine, had coordinators, etcd and the supervisor at 0.100 cores, and all the
servers at 0.064 when there was nothing to do. Melissa's whole server takes about 0.3.

We counted each thread's time and wake-ups in `/proc/PID/task/*/schedstat`, and used `perf`. The figures below are milliseconds
of processor time a second, on a busy machine unless they say otherwise. **A wake-up costs 50 to 100 µs, whatever it is for,** since
it finds the caches cold. So nearly every gain came from not waking, and few from doing less when awake.

## Coordination

**Heartbeats.** With 300 runs in flight, the leader heard 300 messages a second and sent over 500. That was about two thirds of the
coordinators' 53. Yet a run with minutes to go needs nothing from the leader. We considered three designs:

- *Slower heartbeats for all* would slow every failover.
- *Solvers answer the leader's heartbeat,* so that their messages come in bursts. It changes no timeout, but saves no message. We did not build it.
- *Runs that are far from their ends rest.* The leader decides, since it knows both timeouts and each run's rate. Rests end on whole
  seconds, which gives the bursts too. **We chose this.**

A rest is at most a quarter of the time to the run's end, so the runs that are about to need the leader watch it as closely as ever. The price
is that a vanished solver is given up after as much as 35 s instead of 30. A run that ends far sooner than foreseen, just after its leader was
cut off, may also wait 1.25 s longer. The leader's loop then took 17. Serving callers only when the ledger or a caller had changed, and
keeping the list of unbuffered attempts, brought it to 13.

**etcd,** alone, over 15 s:

| etcd | Idle | With three calls a second |
|---|---|---|
| A heartbeat every 40 ms, as before | 5.7 | |
| Every 200 ms | 4.0 | 11.1 for writes |
| The same, committing its database every 10 s instead of every 0.1 | 2.4 | 9.8 for writes, 7.1 for reads |
| The same, on one of Go's threads instead of two | 2.5 | 7.6, 6.6 |
| The same, by gRPC instead of the JSON gateway | | 5.8, 5.4 |

We took all but the last. A sole member beats every 100 ms, because it waits out five beats when it starts. Since a call still costs nearly 2 ms, there are
also fewer: a busy ledger no longer gets an empty entry after each real one, a sole member is checked every 5 s, and coordinators
poll every 2 s now that a silent leader is voted out. [gRPC](#grpc) saves about 3 more.

**Nodes** polled a flag ten times a second to see whether they should stop, and looked at their files as often. The signal now wakes
the loop, and the files are looked at twice a second unless something has lately changed. The HTTP service's timers run only while it has
work. The supervisor went from 2.7 to 1.0. The launcher took 27 with 300 jobs, because it looked at each 50 times a second. Its pause now
follows the jobs' ages.

**Supervisors' gossip** sent the whole roster three times a second from each host, which grows with the square of the hosts. Each now calls
one other a second, in turn, and they compare 64 digests before sending anything. We did not measure that on many hosts.

## A rank

At Lockgate's share and run 700, a rank took 165: 80 to fold, 65 on its loop, 12 for the log and 9 in the background.

- **Three questions were answered afresh for each shard after every event:** how far its files reach, how long its log is, and how large
  its state is. With the allocations of the last, they took about a tenth of the rank. Their answers are now kept up. The ranks' idle
  cost fell from 15 to 8, though the second figure is from a smaller study.
- **Huge pages for the pool's smaller buffers.** Two studies ran side by side, at 30% of the share. The ranks took 358 against **330** at
  runs 40 to 70, and 141 against **128** at run 300. Touching the pages first cost 2.8 s more, once. An [earlier trial](data-path.md) had
  found no gain, in a short unpaced study that never earned that back.
- **[One append for all of a rank's shards](shared-append.md)** saves 11, but would tie their files together.

[A profile of the whole study](paced-profile.md) came next, and left coordination at 34.

## Waking less again

**The benchmark had never counted etcd's member manager.** It looked for it among etcd's children, and it is etcd's parent. So every earlier
figure of `coordination_cores` and `idle_cores` is too low, by about 0.0007.

The figures from here on come from studies that ran side by side on five cores of a busy Zen 5, so that each met the same noise. They had 300 runs in flight at the real pace, and 16 shards
on each of two ranks, but a twentieth of the cells. There were two trials of 60 s from run 300, and then 15 s of idleness. The member manager is counted.

| ms a second | Before | After |
|---|---|---|
| The leader's loop | 17.1, 16.7 | 10.3, 10.3 |
| Its wake-ups a second | 111, 112 | 51, 52 |
| etcd | 10.1, 10.4 | 7.2, 7.1 |
| **All of coordination** | **32.0, 31.9** | **21.5, 21.2** |
| Both ranks' loops | 24.7, 24.8 | 22.8, 22.6 |
| **All servers, when idle** | **30.0, 29.3** | **20.7, 20.0** |

No timeout changed. The first five of these changes took coordination to 23.1 and 22.8, and the last two did the rest. Only etcd's was also measured alone.

- **Ticks fall on multiples of their period.** A process has several tickers, and now wakes once for those that coincide. In the simulation they keep their own phases.
- **A time limit that is no longer needed is cancelled.** Each call to etcd left three timers behind, which woke the loop to do nothing. The sequencer
  also looked every 10 ms to see whether an entry was due, and now sleeps until it is.
- **A heartbeat causes no work.** A repeated directive made each rank pass over its shards and report, and each report made the leader take a step. Both
  now act only on news, or at their ticks. The leader also walks its attempts only once a second, or when a timeout is due.
- **A standby renews its lease every 2 s,** unless someone is looking for the leader.
- **etcd's timer slack is 50 ms instead of 4.** It then wakes 42 times a second instead of 98, and takes 7.5 instead of 9.2, or 4.1 instead of 6.5 when idle.
- **Calm polls go with a renewal,** so that etcd wakes once for both.
- **A run's pace is its recent pace.** The leader timed a run from its start, and its senders over as many steps as remained. After the benchmark had hurried its clock, a
  rank thus took seven new connections a second, though one run ended, and the leader gave too few rests. A solver whose steps grow longer would do the same. The leader now looks
  back 10 to 20 s, and the senders no longer than the notice that they give. The leader's loop gained 1; the ranks' gained nothing that we could measure.

`scripts/bench paced --cells 60000 --windows 300,1000 --no-pin`, once, at `3b05a40` and a load average of 100, then gave **0.025 cores of coordination, which misses the bar of 0.02,**
and 0.019 when idle. In the two trials above, the median acknowledgment took 71 ms, against 63 and 57 before; in a third, 73 against 75. We did not find out why.

At full size on a quiet Zen 5, `83feaf1` gave **0.036 and 0.023, which are no better than before these changes.** That machine was slow that day: Melissa took 45% longer than in the
earlier run, and the ranks 44%. Allowing for that, coordination fell by a quarter, but we have no run of the older commit on the same day to confirm it.

### gRPC

[A patch](../experiments/by_the_second/README.md) calls etcd by gRPC, through libcurl. In three trials it took etcd from 8.5, 7.7 and 7.6 to 5.5, 4.9 and 5.1, and saved about 1 when idle.
That is an eighth of coordination, but 1.4% of the server with two ranks, and far less with 48. **We kept the gateway,** since gRPC would work in fewer places.

- libcurl would need HTTP/2, and so would any proxy before a site's own etcd.
- The patch must open a connection for each call to an etcd without TLS, because libcurl 7.88 fails when it reuses one.
- It adds about 270 lines, with its own framing and its own copy of etcd's field numbers. protozero could replace only the 120 that encode fields, and would be one more thing to install.

### What else lost

- **Gathering finished jobs,** so that a rank's loop woke once for all of an epoch's shards, is in commit `d959fbc`. The loops woke a fifth less often, and took the same time:
  33.0 against 33.3, and 30.2 against 31.2, in two other studies. So not every wake-up costs 50 µs: one that closely follows another finds the caches warm.
- **mimalloc** saved 3.4 and 3.7 on the ranks' loops, and nothing in coordination. For under 2% we did not add a library that would change how a rank's memory behaves. Turning off glibc's fast bins saved under 1 there.
- **Lighter calls to etcd.** Alone, it takes 2.5 with no calls, 4.5 with the renewals and polls, and 8.8 with two ledger entries a second as well. Without each entry's two reads, it took 8.5.
  Turning off Go's collector, or its preemption, gained nothing. Beating every 200 ms saved 0.5, but a sole member would start half a second later.

## What is left

- A run costs two ledger entries, or three under a launcher, and each costs etcd 2 ms. An admission could go with the next commit, if its solver were let in before it was recorded.
- The leader's cost is now spread thin: 15% in sending, as much in waiting and waking, and a fifth in its steps.
- Each rank rereads its files at 8 MB/s, however small they are, which is a quarter of the idle cost. A slower scrub would find damage later, and we left it.
