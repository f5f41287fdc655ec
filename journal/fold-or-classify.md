# Staging values, or codes

> **Superseded in part.** A field with `absolute_error` is [coded at the solver](binned-fields.md), and its codes are staged. Other fields still stage their values.

A rank stages each run's values, 4 bytes apiece, and folds a batch at commit. It could instead classify
each timestep against the markers as it arrives, and stage a 4-bit code. Staging is most of a rank's
memory in `scripts/bench throughput`, and the fold waits for it to be read back, so this looked promising.

## The trial

`experiment-folding on-arrival` against `beside`, on the shards of
[the other trial](beside-or-in-place.md). **It is a stand-alone program on one thread, and was never run in
the cluster.** It is also a best case, not a working design. It really classifies each arriving slab, in
vector code, and stages the codes and new extremes. But its commit is charged only for the shipping
`replay` of correct codes, which an untimed fold supplies. Three trials each, on a busy machine:

| | Fold at commit | Classify on arrival |
|---|---|---|
| **Batches of 100, 4,000 runs** | | |
| Bytes staged for a value | 4 | 0.60 |
| ns a value | 3.2, 3.4, 3.6 | 10.3, 10.8, 11.7 |
| of which on arrival | 0 | 7.6, 8.3, 9.5 |
| Median epoch, ms | 77-84 | 44-47 |
| Slowest epoch, ms | 669-717 | 487-826 |
| **Batches of 4, 1,000 runs** | | |
| Bytes staged for a value | 4 | 0.65 |
| ns a value | 11.7, 13.3, 13.9 | 20.4, 24.0, 24.8 |
| Median epoch, ms | 12-15 | 11-13 |
| Slowest epoch, ms | 63-71 | 61-67 |

## Why values stay

Codes take under a sixth of the room, and nearly halve a large epoch. The price is too high.

- **Three times the CPU.** To classify one value is to fetch its series' 15 markers and 2 extremes: 68
  bytes from memory, for every run. A batch fetches them once. Prefetching made no difference.
- **The slowest epochs are no faster.** They come early, when markers move most, and that work stays at commit.
- **Codes go stale.** In one epoch of 100 runs, 30% of the series have a marker that moves; with 4 runs,
  8%. A run streams for many epochs, so it would be counted against markers that are gone. That widens the
  intervals, and makes the bits depend on when each step arrived. An answer would no longer be a function of
  the manifest, and [no checker could recompute it](02-why-not-in-place.md).

Nor is the memory a hard need. Staging is a cache of what the solvers keep, and can be set small.
