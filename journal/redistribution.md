# Shuffle inside the run, or send from every rank?

## The problem

A solver's ranks hold cells in whatever order their mesh partitioner chose; the server's ranks hold
consecutive blocks. If every solver rank talks to every server rank whose cells it holds, Lockgate
has 300 x 64 x 48 = 921,600 connections. A shuffle inside the run avoids them, but costs the solver
an all-to-all and another copy of each value. We expected to pay for the fewer connections with
client CPU, and wanted to know how much.

## What we built

`experiments/direct_sending` sends the same values both ways, through the real network layer and
into the same receivers, which stage each timestep in cell order and check a sample of it.

- **Shuffle** is the class that ships. 48 of the 64 ranks end up with one server's block each.
- **Direct** has each rank sort its cells once, and tell each server once where its values belong.
  After that only values travel. Consecutive cells need no indices, and are kept where they arrive.

Each trial is Lockgate's shape: 8 million cells, 64 solver ranks (as threads), 48 receiving
processes, doubles sent as float32; 4 runs at once, for 60 steps. Times are CPU time, as the median
and range of three alternated trials on a busy 32-core machine, over loopback.

```sh
build/bin/experiment-direct-sending --runs 4 --steps 60 [--scattered] [--direct]
```

| Partition | Design | Connections a run | Sending, ns a value | Receiving, ns a value | Attaching, CPU-s a run | Indices on the servers, a run |
|---|---|---|---|---|---|---|
| block | shuffle | 48 | 6.0 (5.8-6.2) | 1.6 (1.5-1.6) | 0.09 | none |
| block | direct | 111 | **5.0** (4.5-5.4) | 1.9 (1.8-2.1) | 0.62 | none |
| scattered | shuffle | 48 | **18.0** (16.5-18.2) | **1.7** (1.5-1.8) | 0.99 | none |
| scattered | direct | 3,072 | 19.1 (18.1-19.4) | 14.6 (13.8-15.1) | 1.52 | 32 MB |

## What we learnt

- **We guessed wrong about the client.** With scattered cells the shuffle costs the solver no more
  than direct sending does. Both have to gather values in a random order, and the all-to-all is no
  dearer than the 3,072 writes of 10 kB that it replaces.
- **The server pays nine times as much for direct sending** of scattered cells: 14.6 ns a value,
  several times the budget for everything, before any folding. It makes 64 times as many reads, and
  must scatter each value into a block that has left the cache. Lockgate would also keep 9.6 GB of
  indices, and need 19,200 descriptors in each rank.
- **Direct sending wins on block partitions,** by 1 ns a value at the solver, because 64 blocks do not
  line up with 48 and the shuffle moves most values once more. For a Lockgate run that is 1 CPU-second
  in 19,200, and it would cost the server a fifth more to receive. Direct's slow attach is only our
  sort, which blocks would not need.

We kept the shuffle, for every partition: one way, and the server never sees a cell index.

## What this does not show

The all-to-all here is a copy between threads. Between the nodes of a real run it crosses the network
once more, and loopback has no incast, which would count against direct sending.
