# Why eight ranks are not eight times one

`scripts/bench scaling` gave an efficiency of 0.57 from 1 to 8 ranks, against a bar of 0.85. On
[separate machines](lockgate.md#scaling) it was 0.99 at 12. **The bar is still missed on one machine.**
The figures here are single runs on an idle virtual machine with 32 Zen 3 processors.

## What it was not

We suspected an unfair comparison, of a lone rank without a backup against eight with one. But the series has one
replica throughout.

We also suspected the commit itself, and had the leader time each epoch's stages. In seconds, over the study:

| | 1 rank | 8 ranks |
|---|---|---|
| From the proposal until the first rank has folded and synced | 15.5 | 21.4 |
| From then until the last has | 0 | 4.5 |
| etcd | 0.20 | 0.27 |
| Marking and publishing | 0.23 | 0.31 |
| The whole study | 16.6 | 27.3 |
| Server CPU, ns a value | 6.9 | 9.7 |
| Share of the time that a rank's core is busy | 0.94 | 0.86 |

So overlapping a fold with the last epoch's commit could save 2%. Even the *quickest* of the eight is 38% slower than a lone
rank, at the same work.

## The machine does not scale

The benchmark's `apart` part runs eight one-rank studies at once, pinned in the same way, with the same solvers' load.
They share nothing but the machine.

| | Million values a second | Of 8 x one rank |
|---|---|---|
| One rank | 151 | |
| Eight studies of one rank | 824 | 0.68 |
| One study of eight ranks | 733 | 0.61 |

No protocol could beat 0.68 there. With the solvers, eight ranks keep many more processors busy. We think that these are
threads of shared cores; they also share memory and one disk, and we did not tell the three apart. What is Quorra's own is the
last row over the one before, **0.89**, which the benchmark now prints as `share_of_apart`. `scaling_efficiency` is counted as before.

That loss is the wait for each epoch's slowest rank. To win it back, a quick rank would have to fold the next epoch on top of one
that is not yet decided, which takes a third copy of its state, and chains of proposals in the protocol. We did not build it.

## A rank's cores

One rank with 4 cores kept 3.0 of them busy, and took 460 million values a second. After the estimator had become
faster it kept 2.65 busy, and took 496 million, against 180 with one core. **So it does not use all that it is given.** A value costs
no more CPU than with one core, and in the first of those runs etcd and publishing took only 1.4 s of 21.7. The cores are idle within the epochs. We
suspect the one thread that receives, or the one that writes checkpoints, for which an overgrown log waits.

## On a faster machine, the disk

On an idle Zen 5, at `012e7e3`, the efficiency was 0.69 and `share_of_apart` 0.98. This time a value cost no more CPU with
eight ranks than with one: they were idle. By our arithmetic they wrote 0.9 GB a second, with replicas or without, which is
about all that we have seen this disk take. So we ran it again with the files in memory. One run each:

| Million values a second, and the cores busy in each rank | On the disk | In `/dev/shm` |
|---|---|---|
| 1 rank | 195, 0.95 | 175, 0.99 |
| 8 ranks | 1,084, 0.62 | 1,215, 0.88 |
| 2 ranks with replicas | 298, 0.88 | 263, 0.99 |
| 8 ranks with replicas | 581, 0.45 | 892, 0.89 |
| 1 rank with 4 cores | 514, 2.3 | 490, 2.6 |

The efficiency rose to 0.87, and from 0.49 to 0.85 with replicas. Some of that is because files in memory cost the lone rank
CPU: against its figure on the disk, the 0.87 would be 0.78. It is a diagnosis and no result, as nothing there is durable.
The four cores stayed partly idle, so the disk is not the reason for that.
