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
poll every 2 s now that a silent leader is voted out. gRPC would save about 3 more. It needs a second encoding of every call, and we left it.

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
- **One append for all of a rank's shards lost before it was built.** A probe had shown it at a seventh of the cost of sixteen. But in the
  profile of a whole rank, `fdatasync` was 1.1% and the log's writes 1.4%. For 2% it would have tied every shard's truncation, move and
  lateness to the others'.

## What is left

[A later profile of the whole study](paced-profile.md) took this further, and lists what is left.
