# A slow rank, when runs end quickly

**The problem.** [Handoffs](late-shards.md) were designed for a run a second. `slow-rank` ends about 40, and there they did more harm than
the wait that they replaced. The survivors spent on handoffs, and on new copies of the shards, what they needed for commits.

**The changes.**

| Commit | What was wrong | What happens now |
|---|---|---|
| `83ac3dc` | One late rank of six cost 48 files and 96 syncs for each run. At 35 runs a second that took a quarter of each survivor's processor | A keeper syncs all of an attempt's handoffs as one file |
| `efc89f0` | Runs piled up for as long as the rank was not shed, and waiting for a checkpoint excused it | Such a rank is shed in half the time. A checkpoint does not excuse one that is late with most of its copies |
| | Commits queued behind copies, and handoffs starved the loads | Copies have a lane of their own, and loads at least four threads |
| | A repair's moves undid the proposal, and runs that had been handed off lingered | Neither happens, and no more are handed off than the next epoch can take |
| `1110af7` | A late shard fetched a few handoffs at a time. Each round of asking takes about as long as an epoch, so with small ones it never gained | It asks for small handoffs in bulk |
| | The first runs of a backlog waited for all the rest to be folded | The oldest are acknowledged first, in a short epoch |
| `f3d24ea` | New copies took the disks and the network from the handoffs that stand in for them | While a commit is under way, a rank's new copies take turns. A holder's copy never waits, since commits count on it |
| | Short epochs should not burden a healthy study | They are kept short only for a while after an epoch with handoffs |

**Measured,** once each, with the default options on an idle Zen 3. No figures were kept for the changes one by one, and other commits came between
these, so we cannot say what each is worth.

| | 0.2.0 | Before, `fd192ed` | After, `00f9e37` | Bar |
|---|---|---|---|---|
| `ack_p99_s` | 17.4 | 22.5 | **4.0** | 3 |
| Runs a second while the rank is first slow | 24 | 12 | 40, which is all that were offered | |

In `tail`, at a run a second, the longest wait for a rank's fault fell from 3.1-3.6 s at `f2c2f9d` to 1.2-1.4 s.

**What is left.** The bar is still missed. Only the two phases in which a fault begins pass it, with 4.3 s for the slow rank and 3.2 s for the stopped one;
the others have 0.8 to 0.9 s. [The evidence](slow-rank.md#each-phase-in-030) has each phase.

## The haste was the cause

Listing each epoch showed that handoffs were keeping up: they committed about 95 runs a second, of 42 offered. But every fault leaves a pile of runs from its first hedge, so the rule for
pile-ups always shed the rank just as that pile began to shrink. Loading and copying then took half of each survivor's one core, epochs carried only what arrived, and the pile stayed for 5 s.

These have `--phase-s 10 --concurrency 150`, with files in memory, on a busy machine. The load is half of each trial's own capacity, which varied with the machine's.

| | Capacity, runs a second | `ack_p99_s` | `send_p99_ratio` |
|---|---|---|---|
| Before | 53, 84 | 2.7, 3.5 | 0.66, 0.59 |
| New backups wait until the heir has loaded ([the patch](../experiments/absent-hosts/order-of-repairs.patch), `XB`) | 89 | 3.1 | 1.18 |
| No haste at all (`XA`) | 68 | 1.6 | 1.23 |
| **A pile counts only after 2 s,** with a quicker solver's library too | 43, 48 | 1.8, 1.6 | 2.09, 1.22 |

We kept the haste for a pile that lasts, since handoffs are then really too slow, and [later removed it](saturation.md). The chosen rule has not been measured at the highest capacity. The ratio of sends compares times of 1 or 2 ms,
and on a busy machine it is noise.

## Each phase, in 0.3.0

**`slow-rank` misses two of its bars.** Six ranks of one core each take 40 runs a second, which is half of what they can. This is one run of `00f9e37`, with
the default options, on an otherwise idle Zen 3. Each phase lasts 30 s, and [slow-rank.json](../bench/results/slow-rank.json) has every figure.

| Phase | Runs a second | `ack_p99_s` | `send_p99_s`, in ms |
|---|---|---|---|
| Healthy | 40.0 | 0.8 | 0.96 |
| A rank at a tenth of its speed, which is shed | 40.5 | **4.3** | 1.76 |
| It is still slow | 40.7 | 0.9 | 0.92 |
| It is well, and takes its shards back | 40.2 | 0.8 | 1.66 |
| Another rank is stopped | 40.5 | **3.2** | 1.42 |
| It continues, and takes its shards back | 40.1 | 0.9 | 1.66 |

Over all phases `ack_p99_s` was **4.0**, against a bar of 3, and the longest wait was 4.4 s. `send_p99_ratio` was **1.84**, against 1.5, though the difference is less than a millisecond.
`recovered_throughput_share` was 1.02, against 0.8, and no run was lost. `blocked_share` was 0.33, because the median run computes for 1 s and then waits 0.45 s.

On the same kind of machine, 0.2.0 had a p99 of 17.4 s, and took 24 runs a second while the rank was first slow. Handoffs at first made that worse: 22.5 s and 12 runs a second, at `fd192ed`.
