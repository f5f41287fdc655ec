# Synthetic solvers that a checker can recompute

## The problem

The sharp test of "exactly once" is bit-for-bit agreement with the scalar estimator, so a checker must
recompute any value of any run, on any machine, without storing it. Lockgate needs 3.8e12 of them. And
the figures are only as honest as the data: easy values would flatter the log and the estimator.

## Decisions

**A value is a quantile function applied to a hash.** The same function at a fixed probability is the
closed-form quantile, so there is no second formula to keep in step. Over 20,000 runs, the worst gap
between a closed-form quantile's rank and its percentile was 1.05%, which is sampling noise.

**No C library, and no fused multiply-add.** Its logarithms and sines differ between versions. Ours are
short polynomials in float32, which the compiler vectorises. The low bits of each double are then filled
from a second hash, or float64 fields would compress as no real solver's do.

| Family | ns a value, on a busy machine with AVX-512 |
|---|---|
| heavy-tailed, mostly dry | 1.7, 2.0 |
| offset, normal, bimodal, lognormal, atoms | 2.5 to 3.0 |
| spillway | 15 |

We had guessed 1.5 ns for the spillway. Its loops are vectorised, but are long chains of dependent
operations; unrolling and scheduling flags gained under 10%, and we left them out. Tables of each cell's
geometry would be faster, but with ids scattered differently in each of 300 runs they would take tens of
gigabytes. At 15 ns, Lockgate's values cost 16 core-hours: 14 cores for the length of the study.

**The spillway is not a function of the flood alone.** That would be the simplest way to closed-form
quantiles, but every cell would then rank the runs in the same order, neighbouring codes would be
identical, and the log would shrink to nothing. Instead the depth rises with a local severity that mixes
the flood, the tailwater, eddies and noise, with weights that keep it standard normal everywhere.

**The sink takes the best of five ways.** A slow yardstick would flatter `share_of_sink`. Our first one,
with four senders and reads of 1 MB, got 361-418 million values a CPU-second. Trying twelve ways gave
110 to 491, by the number of senders and the size of a read.

## A flood as rough as a real one

With an error in the field's units, the cost depends on how smooth the values are. `river` is noise, which is the worst case, and `spillway` is half dry and takes 15 ns a value.
So `valley` was shaped after the [wet flood](binned-codes.md): 18 ANUGA runs of a dam breach. These are medians over 18 runs, 60 steps and 7,286 cells. The bytes are from `quorra-binned-speed`, at 1 cm.

| | The wet flood | `valley` |
|---|---|---|
| A cell's deviation over the runs, m | 1.26 | 1.14 |
| From one cell to the next, cm | 12 | 10 |
| From one step to the next, cm | 1.4 | 1.9 |
| The change of that change, cm | 0.07 | 0.25 |
| A part, bytes a value; renumbered at random | 0.30; 0.43 | 0.33; 0.51 |
| A summary of 4,096 runs, bytes a series | 153 | 177 |

Our first shape had longer tails, and its summaries took 207 bytes. A breach's width has limits, so the real depths have short tails.

## What hosting many runs in one process distorts

- Runs reuse each other's buffers, which a real solver never can. A fault that makes runs pile up then
  needs fresh pages, and so do the first seconds of any phase: the healthy phase of `slow-rank` once
  had a `send` p99 of 104 ms, against 12-20 ms later. It now begins with a burst that warms all the memory.
- A fault can only abandon an attempt. Real deaths need a process for each run, which both solvers offer.
