# Visiting only what changed

**The problem.** After every event, a rank's loop passes over all its shards and senders. We took that for much of the gap between what two ranks' loops cost
in a shortened `paced`, about 42 ms a run, and an estimated floor of 13. **It is a sixth of that cost, and the floor is still missed, at 37 to 44.**

All figures are ms a run for both ranks, with 96,000 cells, 120 steps and 100 runs in flight, over 20 s from run 160. The machine was a Zen 5 at a load average of 100 to 300.

## Where the loops' time goes

This is one profile by `perf`, before the shared log.

| Part | ms | Least, by our estimate | Why |
|---|---|---|---|
| `recvmsg` | 10.0 | 3.6 | The copy is 3.6. Freeing the sender's pages is 3.0, and acknowledging 1.8, both on loopback. |
| The cipher, for 46 MB of values and for the records | about 6.7 | the same | It is what the unwinder could not place, and nearly all in the cipher's assembly. |
| Sleeping and waking | 4.7 | 2 | Each step of each run arrives by itself. |
| Sending records and heartbeats | 4.1 | 1 | Nearly all in the kernel, which on loopback also delivers them. |
| Passes: the report 1.6, senders 1.6, shards 1.5, the fetcher 1.0, and truncation 0.8 | 6.5 | 2 | An epoch changes every shard about six times. |
| Starting folds, and freeing former states | 1.8 | 0.5 | |
| Decoding and staging frames | 2.9 | 1 | |
| Finished jobs, and the rest | about 7 | 2 | |
| **All** | **43.8** | **19** | |

So on this busy machine the copy and the cipher alone took 10 of the 13.

## What we changed

- **Former states are freed by the thread that folds,** just before it does. They share their links with the present state, so the fold would have had those cache misses anyway. On the loop they took about 0.9.
- **Staging is allotted again only if its inputs have changed.** That can save 1.6 at most.

In one pair, side by side, the two took the loops from 43.8 to 38.7. But the folding threads differed by as much, 52.4 against 47.1, so **the gain is within the noise.**
That pair's answers were not checked, because its checker died; its builds were older than the harness. We did not time the two changes apart.

## Lulls

Between two epochs, runs begin and seal, reads end and the clock ticks, and none of that concerns a shard. [A patch](../experiments/lulls/README.md) notices when a visit has left
every shard current and without work. The rank then skips its shards, its fetcher and truncation, and reports what it last found. That ends with an order, a new epoch or placement, damage, a write, or after 2 s.
We chose one flag for the rank over one for each shard, because an epoch changes all shards alike.

| Three pairs, side by side | Without | With |
|---|---|---|
| Loops | 44.3, 37.5, 37.9 | 42.4, 39.8, 36.5 |
| Folding threads, which it does not touch | 59.0, 46.5, 47.1 | 58.6, 57.1, 48.9 |
| Loops when idle, a second | 3.3, 2.9, 2.7 | 2.4, 2.4, 1.6 |
| Median acknowledgment | 95, 78, 74 | 86, 88, 73 |

It saves about 0.8 when idle. Under load the gain is within the noise, though the loops' share fell in each pair. The answers were right, and 2,100 simulated seeds passed.
So did the scenarios, but for one that then failed without the patch too. **It is not applied,** since the tests on real processes and the audit have not run with it, and it has no test of its own.
To finish it, run those, and let the simulation check that a visit during a lull would have changed nothing.

At Lockgate's share, four trials later put `idle_cores` at 0.019 to 0.021. The ranks had 0.005 to 0.008 of that, and the coordinators, etcd and the supervisor 0.013 to 0.014.
So even ranks that cost nothing would miss the bar of 0.01, and we left the patch out. Begin with the other processes.

## What we did not build

- **One message for all of an epoch's records.** Frames that are sent in one turn of the loop already share a system call. Making and decoding the messages takes under 1.
- **One job for many shards' folds.** Handing out all jobs took 1.3, and half of those were appends, which the shared log joins. [Gathering finished jobs](by-the-second.md#what-else-lost) has lost once already.

## What is left

- An idle rank's loop wakes ten times a second, for its ticks, the leader's directives and heartbeats. Only longer timeouts would spare those.
- The threads that renew a node's lock and watch its supervisor take 2 to 3 for two ranks, idle or not. Every other node has them too.
- On separate machines the kernel's share will differ. Profile there before working on it.
