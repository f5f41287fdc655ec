# What a value costs the solver

The client runs on cores that the solver paid for. All figures are CPU time on a 32-core virtual
machine that was busy with other work, so they are high, and only the alternated ones compare.

## Consecutive cells: it is nearly all the kernel's

A profile of `scripts/bench throughput --runs 300 --concurrency 30` gave, in ns a value:

| | |
|---|---|
| `sendmsg` over loopback, of which the copy is 0.6 | 2.2 |
| first touch of the memory that keeps the run | 1.4 |
| checking and narrowing, in one pass | 0.95 |
| waking the sending thread; connecting; checking the cell ids | about 0.8 |

- **Streaming stores did not help.** We guessed that the pass was held up by reading each line of the
  cold buffer before overwriting it. It took 1.26 and 1.23 ns with non-temporal stores, against 1.08
  and 1.29 without, alternately. We dropped them.
- **Zero-copy sending we did not try.** The kernel would go on reading pages after a solver that had
  given up waiting had reused them, and that attempt can still be committed.
- **The benchmark charged us for the solver's work.** Freeing the synthetic solver's own arrays, 0.8 ns
  a value, fell after its clock had stopped. It now falls before.
- **Huge pages are a bet.** Slabs share 8 MB buffers so that they get huge pages. On this machine that
  loses: a first touch costs 2.7 to 3.4 ns a byte, against 0.8 for small pages, we think because the
  guest hands free 2 MB blocks back to its host. We kept them for the real machines of a cluster, where
  we expect the opposite but have not measured it.

## Scattered cells: write in order

The first plan listed (from, to) pairs in the solver's order, so it read in order and wrote at random.
We tried two others, with cells in a wholly random order, which is worse than any real partitioner's.
These are ns a value for the shuffle alone, in two alternated trials, each the best of five.

| Cells, ranks | Pairs, as given | Pairs, sorted by destination | A source for each destination |
|---|---|---|---|
| 250,000, 1 | 5.9, 5.7 | 4.3, 3.0 | 5.1, 1.9 |
| 250,000, 4 | 8.6, 9.8 | 9.8, 10.8 | **4.6, 5.9** |
| 4 million, 4 | **11.7, 11.0** | 14.3, 12.8 | 16.7, 13.9 |
| 8 million, 64 | 15.3, 14.7 | 15.7, 14.9 | **13.4, 11.5** |

We kept the last, which also halves the plan. It needs dense destinations, so a rank's own values go
through the receiving buffer with everyone else's. It loses when a rank's array is far larger than
the cache and goes to few senders, because it then passes over the array once for each.

Stretches of 32 cells or more are copied whole in every design. With consecutive cells the same four
cases cost 0.6, 1.6, 2.0 and 3.3 ns.
