# Pacing starts

**The problem.** Runs that start together finish together, and each then waits for the others'
commits, holding its processors. Three hundred at 4 commits a second wait up to 75 s.

**The design.** Starts come from a token bucket. It fills at the rate that the servers report they
could sustain, and holds two seconds of that. After an outage it is no fuller, so no wave forms
then either.

The catch is that the first wave starts minutes before anything has been committed, so the rate is
not yet known when it matters most. Until then we guess it from the study's size, at 40 million
values a second for each rank. The same guess sets the least size of the bucket, because a small
study's measured rate is all fixed cost: 10,000 cells x 10 steps may start 1,600 runs at once.

The real launcher, with modelled servers that commit 4 runs a second, and 1,200 runs of 300 s, 300
at once (`experiments/launcher`). Each entry is the p99 wait for the acknowledgment, then the
length of the study.

| Spread of run times | First wave unpaced | Guess half the truth | Guess twice the truth |
|---|---|---|---|
| none | 71.7 s; 1,275 s | 0.0 s; 1,348 s | 37.7 s; 1,275 s |
| 2% | 47.5 s; 1,276 s | 0.8 s; 1,366 s | 31.4 s; 1,285 s |
| 30% | 0.4 s; 1,607 s | 0.4 s; 1,681 s | 0.4 s; 1,626 s |

A guess that is too high keeps more than half of the wait. One that is too low costs 75 to 90 s, once,
however long the study. So the guess is meant to be low. Pacing buys nothing when run times vary by
30%, but the launcher cannot know that beforehand.

**Limit.** On Slurm we pace submissions. If the queue then releases many jobs at one moment, they
are a wave all the same.

## The first hundred runs go at half the guess

`lockgate-slice` showed that the guess was too high where it matters: runs 33 to 90 cost the estimator
several times as much as later ones ([load-benchmarks.md](load-benchmarks.md)). At the guessed 2 runs a second,
on a busy machine, their acknowledgments took 2 to 6 s, while the next 80 runs' took under 1 s at the
same pace. Halving the pace for the first hundred starts costs Lockgate 50 s, once.

## A higher guess, since keys are frozen

At 40 million values a second, and half of that at first, `lockgate-slice` took 200 s to reach its concurrency, which
stretched 600 s of work to 798. Two things have changed. A value costs the servers about 9 ns, where it cost 34, so 100
million a second is now about one core of each rank. And a late acknowledgment [no longer holds cores](overlap.md), so a
guess that is too high costs less. The guess is now 100 million, and half of that for the first 64 runs, which by
arithmetic is 73 s. A study that states its error folds more slowly, and keeps the old guess.

**Measured,** the stretch was 1.12 in four runs, where it had been 1.33. The price is less slack. The first 300 runs end as fast as they began,
which takes 0.8 of a core of each rank. With four to six busy processes on each core, the slowest 1% of acknowledgments took 13 to 16 s, and the
stretch did not change. A much slower start is not to be had within a stretch of 1.15. The stretch with a stated error was not measured.

## A guess for each core

That guess took no notice of how many cores a rank has, so ranks of one core were sent their first runs as fast as ranks of four. Since `731d009` it is 25 million
values a second for each core, up to four, or 10 million with a stated error. A rank also has no more threads for viewers than it has cores: more would together outweigh the
commits, despite their low priority.

**Measured,** with `lockgate-slice --threads 1`, shortened to 300 runs of 100 s. The first run was on a very busy Zen 5 and the second on an idle Zen 3, so the gain is not the change's alone.

| | `7e1ed82` | `2bc7f0d` | Bar |
|---|---|---|---|
| The warm-up's longest wait | 33 s | 1.4 s | |
| `ack_p99_s` | 48 | **10.6** | 3 |
| `blocked_share` | 0.091 | **0.018** | 0.01 |
| `stretch` | 1.17 | **1.35** | 1.15 |

All three bars are missed. The longest waits now come after the warm-up, and the slower start weighs heavily on so short a study.

## The measured rate made the wave

The long waits all came at one moment of each round, when 39 runs finished within 4 s. The servers report the rate of their quickest recent commit, from proposal to append. Since values are classified
ahead and settled afterwards, that is only a part of their work. So the first commit let every remaining slot start at once. The launcher now trusts a third of that rate, or its own guess if that is more
and was reached.

Each is one trial of `lockgate-slice --threads 1 --runs 300 --seconds 50 --concurrency 100 --cells 167000`, on a busy machine. That halves the runs and their length, so expect twice these waits at full size.
The last two also have a quicker estimator.

| | `ack_p99_s` | `blocked_share` | `stretch` |
|---|---|---|---|
| Before | 4.9 | 0.018 | 1.36 |
| **A third of the measured rate** | 1.06 | 0.0079 | **1.39** |
| That, and [first runs four times as fast](../experiments/absent-hosts/faster-first-runs.patch); cut short, and its answers not checked | over 5 | | about 1.14 |

One core took in the first hundred runs at about 4 a second, and a stretch of 1.15 needs 5. So with one thread that bar and the other two cannot all be met until a study's first runs cost less.
