# What 48 real machines taught us

[docs/evidence/lockgate.md](../docs/evidence/lockgate.md) has the results. This is what went wrong on the way to them.

## The cure for slow ranks was the disease

**How we knew.** Three and twelve machines behaved. The first unpaced study on 48, at Lockgate's size,
had acknowledged 36 runs after about 140 s and 153 after 280 s. Its log showed a rank shed as slow 32 times,
three suspected of being unreachable, and proposal after proposal given up because the placement had changed.

The machines were shared, and uneven: at one moment they had lost between 0% and 38% of their time
to other tenants. Shedding a rank copies 10 GB and undoes the open proposal, which made others late in
turn. Every single-machine test had passed, because its epochs were short and its ranks alike.

| What we had assumed | Why it was wrong | Now |
|---|---|---|
| Four seconds of waiting for one rank shows that it is slow | A warm-up epoch takes over ten, so a rank only 1.4 times slower than its peers looked guilty | The evidence must last four epochs, and as long as moving the rank's data would take |
| The rank that values reach last is slow | When the network is full, somebody is always last, however small the deficit | It must also be receiving at under a quarter of its peers' best rate |
| Five seconds of silence between two ranks is a partition | It was congestion | The same rank must stay in dispute for half of that longer time |
| A leader that has gone silent should not be called again for a while | One hiccup then kept a healthy rank away until it was declared down | Only after a second silence |

We changed all four together, and raised `rank_timeout` from 3 s to 6 s for these machines, so we
cannot say how much each gave. The same study then shed no rank in its first 182 runs, and ended in
148 s.

**The price.** A rank that is really slow is found later. In the full study, one whose link was cut to
100 Mbit/s was shed after 48 s; on twelve machines, before the change, it had taken 20 s. Its heartbeats
queued behind data in the throttled link, so it also kept dropping out and coming back, and no blame is
counted while any rank is away. [That has been mended](failover.md#a-link-is-choked), and was not the main cause.

## Moving shards one at a time undid ten proposals

In the full study one machine became slow by itself. Each of its shards moved as soon as it was ready,
each move undid the open proposal, and nothing was acknowledged for 23 s more. They now move together.
That was changed after the study, and has been run only in the simulation and on one machine.

## Failover took 17 to 25 s

A rank that joined was also called slow for 12 s. [failover.md](failover.md) has the causes of both.

## Again, at the true rate

Rehearsals on 3 or 4 ranks came first, and found two things that one machine never showed.

- **A backup loaded a quiet rank's shard early, and threw it away** when that rank was declared down.
- **After a failover, single runs waited 60 to 88 s while their neighbours took 0.4 s,** with processors and
  network idle. We first suspected stale routes, which are doubted after 30 s. But every solver resends at once
  then, its machine counted 5,448 retransmission timeouts in a like trial, and a throttled link had shown pauses
  doubled six times. The rank's heartbeats still arrive, so the flow looks healthy. The pause is now capped at
  2 s, on Linux 6.15 and later. One repeat had no such run (longest wait 28 s, for the rebuild), but its
  congestion was milder, so the cause is inferred and not proved. [Older kernels now redial](bugs/stalled-link-waits-a-minute-on-older-kernels.md).

What the study itself showed, none of it mended:

- **A slow link got five ranks shed, not one.** It was found in 6 s, against 48 s before. But four others,
  probably backups that were waiting for its records, were blamed within the same second. Soon after they were
  recalled, 43 s later, nothing was acknowledged for 37 s. We do not know why moving back cost so much.
- **A rank was shed after the partition had healed,** while the tunnel between it and the returning rank was
  reported dead. That cost 18 s, more than the partition did.
- **We had blamed supervisors for half the connections.** Counted by process, a solver's machine had 294 for
  its six runs, none for its supervisor, and 612 that were the tunnel's or had no owner.

## Seen, and left alone

- **The worst guaranteed bound grows with the mesh.** Over 960 million series it was 25%, where 20,000
  cells of each family stay under 10%. The worst error that was measured was 2.8%.
- **Supervisors exchange the whole roster.** On 100 machines that took 1.6% to 2.7% of a core on each,
  and it grows with their number.
- **Moves are one shard at a time from many ranks,** so after several faults a rank's shards are no longer
  contiguous, and the number of flows creeps up.
