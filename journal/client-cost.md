# What a value costs the solver

The client runs on cores that the solver paid for. All figures are CPU time on 32-core virtual
machines. The *idle* one is a Zen 3. The rest come from a Zen 5 that was busy with other work, where
only alternated figures compare.

`scripts/bench throughput` on the idle machine, in turn, three times each:

| | Before, `9a8426c` | After, `ee75214` |
|---|---|---|
| `values_per_client_cpu_s`, millions | 219, 203, 224 | 371, 330, 339 |
| The sink in the same run | 911, 914, 911 | 749, 652, 918 |
| The one over the other; the bar is 0.4 | 0.24, 0.22, 0.25 | 0.50, 0.51, **0.37** |

The two better ratios owe something to a slow sink. Against its best, the three are 0.40, 0.36 and 0.37.

## Consecutive cells, at first: it is nearly all the kernel's

A profile of `scripts/bench throughput --runs 300 --concurrency 30` gave, in ns a value:

| | |
|---|---|
| `sendmsg` over loopback, of which the copy is 0.6 | 2.2 |
| first touch of the memory that keeps the run | 1.4 |
| checking and narrowing, in one pass | 0.95 |
| waking the sending thread; connecting; checking the cell ids | about 0.8 |

- **Streaming stores did not help.** We guessed that the pass was held up by reading each line of the
  cold buffer before overwriting it. It took 1.26 and 1.23 ns with non-temporal stores, against 1.08
  and 1.29 without, alternately. We dropped them, until the copy went (below).
- **Zero-copy sending we did not try.** The kernel would go on reading pages after a solver that had
  given up waiting had reused them, and that attempt can still be committed.
- **The benchmark charged us for the solver's work.** Freeing the synthetic solver's own arrays, 0.8 ns
  a value, fell after its clock had stopped. It now falls before.
- **Huge pages are a bet.** Slabs share 8 MB buffers so that they get huge pages. On this machine that
  loses: a first touch costs 2.7 to 3.4 ns a byte, against 0.8 for small pages, we think because the
  guest hands free 2 MB blocks back to its host. We kept them for the real machines of a cluster, where
  we expect the opposite but have not measured it.

## Why the client seemed to have become slower

The first baseline gave 312 million values a second, and a later commit 217. We suspected huge pages. But
the solvers' own arithmetic had slowed nearly as much, from 104 CPU-seconds to 139. A server that is 14
times faster keeps far more of the machine's cores busy at once, and each is then slower
([scaling](scaling.md)). That accounts for 1.33 of the factor of 1.44.

## Not copying

A second profile, of 1,500 runs, gave 1.4 ns a value to `sendmsg`, 0.55 to first touches, 0.4 to narrowing
and 0.4 to the rest of the sending thread. A run with hardly any cells costs 1.8 ms, or 0.35 ns a value here.

**We first gathered slabs,** so that a quick solver wakes the sending thread once for 4 MB. A bare sender
gained 0.4 ns from that, but the idle machine gave 217 and 231 million, against 204 to 218 without.
We think that the copy then reads from memory what it had been reading from the cache.

**Lending the kept pages to the kernel,** with `vmsplice` and `splice`, at first seemed to gain nothing. Nor
did another congestion control. Both trials were wrong: this kernel's default is BBR, which sets a timer for
each packet, and we had changed it after connecting, which leaves the timers on. Changed before, a bare
sender of cold 250 kB frames cost this, in ns for four bytes (medians of three):

| | Copied, one at a time | Copied, four | Lent, one at a time | Lent, four |
|---|---|---|---|---|
| BBR | 1.73 | 1.35 | 1.95 | 1.53 |
| Reno | 1.78 | 1.29 | 1.42 | **0.92** |

So none of the three pays much alone. And once the solver's cores never read the kept copy, streaming stores
pay too. On the idle machine, with 1,500 runs, in ns a value:

| | Client | Server |
|---|---|---|
| Gathered, copied, BBR | 7.22 (the machine's first run), 4.65, 4.80 | 12.0, 11.4, 11.6 |
| Lent, Reno | 3.50, 3.45, 3.40 | 11.0, 11.0, 10.8 |
| That, with prefetches | 3.21, 3.39, 3.11 | 10.9, 11.5, 10.9 |
| That, with streaming stores instead | **3.03, 3.08, 3.03** | 10.9, 10.7, 10.5 |
| That, gathering 16 MB | 3.08, 3.09, 3.18 | 10.7, 10.8, 11.3 |

The danger that had kept us from trying is real: the kernel may read a page after the solver has given up
waiting, and that attempt may yet count. So only a counted attempt's pages are reused. Any other's are left to
the kernel, and fresh ones are mapped in their place. Pinned attempts reuse memory as they go, and still copy.

What the gain depends on:

- **TLS** must copy in order to encrypt, so it gets only the gathering.
- **Only loopback is switched to Reno.** On a real network that is the administrator's choice. We have not
  measured lending there. Under BBR it may gain nothing.
- **Huge pages.** From small pages, lending gained the bare sender nothing, and doubled its loopback receiver's
  cost. A first touch cost 0.15 ns a value in huge pages and 2.5 in small ones, or 11 if the host had to supply them.
- **Gathering helps only a solver whose steps are under 50 ms apart.**
- **None of the changes needs many runs in a process,** but the level does: the benchmark's runs reuse each other's
  pages, and a solver in its own process pays for fresh ones. With a process for each run, start-up included, the median run
  went from 11.4, 7.2 and 6.9 ns a value to 7.5, 6.0 and 6.2: about twice the benchmark's cost. With 64 ranks (as threads) and
  a million scattered cells, it went from 29.5, 28.3 and 29.5 to 27.8, 26.7 and 28.7.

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

Later we found it cheaper to narrow all of a rank's values in order, and to gather from that copy, which is half
the size and in the cache. In ns a value, for that step alone, from cold and from warm memory:

| Cells, senders | Gather, then narrow | The same, prefetched | Narrow, then gather | Narrow, then scatter |
|---|---|---|---|---|
| 125,000, 48 (Lockgate) | 4.3, 1.9 | 3.1, 1.9 | **1.5, 1.4** | 3.2, 2.5 |
| 1 million, 4 | 1.6, 1.0 | 1.8, 1.0 | 1.2, 1.0 | **1.0, 0.7** |
| 4 million, 1 | 5.4, 5.2 | 5.3, 5.3 | **2.8, 3.0** | 3.2, 3.0 |

That reads ghost cells too, so a solver that leaves NaN in them goes back to the first way. At Lockgate's shape,
`experiment-direct-sending --runs 1 --steps 40 --scattered`, which does not lend, went from 9.16, 9.14 and 9.76 ns a
value to 8.90, 8.47 and 8.98.
