# The solver's library, with encrypted links

**The problem.** In `throughput` the library took in 183 million values a CPU-second, and 0.4.0's 97. The bar is 2.5 times 0.4.0, and the goal 4.
Nobody had timed the bindings, or a solver in its own process, so we added `scripts/bench library`.
All figures are CPU time on a Zen 5 with a load of 10 to 220 on 32 cores. Only those taken side by side compare.

## The result

**The bar is missed: the library is 2.1 times as fast as 0.4.0's.** These are million values a CPU-second, from three pairs of
`throughput --runs 800 --concurrency 60 --staging-mb 600 --threads 2`. Both had today's synthetic host as their meter, and every answer was right.
The full size was not run again. Most of that gain is [the cipher's](link-cipher.md) and resumption's; the changes here add about a tenth.

| 0.4.0 | Now | Ratio |
|---|---|---|
| 154, 161, 151 | 321, 330, 330 | 2.08, 2.05, 2.19 |

`many-steps`, with its first and last shapes, had a `solver_ratio` of 1.75, 1.91 and **2.13,** against a bar of 2. It was 3.

## Where a run's time goes

A run of `throughput` is 20 MB. These are ms, from profiles before the changes below. The whole was 19.

| Part | Cost | Floor, and what stands in the way |
|---|---|---|
| The kernel's TCP | 5.0 | The copy is 0.4. Getting and zeroing pages is 1.1, and on loopback the sender also pays 2.8 to deliver packets and wake the rank. |
| The cipher | 2.6 | 1.4, in the cache. |
| The key exchange | about 2.4 | Three multiplications in the site's P-384, one of them OpenSSL's check of the peer's point. |
| Checking and narrowing | 1.9 | 0.75, for a bare loop. |
| First touch of the kept copy | up to 1 | 11 with 300 of 1,200 runs at once, we think because the host had to supply the pages. A real solver pays it in every run. |
| Checking the directory | about 1 | Half that. |

So **four times 0.4.0 needs fewer bytes,** which would shrink all but the exchange and the directory.

## Each change

These are ms a run in the synthetic host. Each row has the changes above it, and the rows ran side by side, three times, into one study.

| | 250,000 x 20 | 25,600 x 50 | 64 x 1,000 x 20 fields |
|---|---|---|---|
| Before | 17.6, 15.5, 15.7 | 10.3, 11.5, 10.5 | 33.1, 31.4, 32.7 |
| The directory is checked once | 16.7, 15.3, 14.8 | 10.2, 10.7, 10.2 | 31.3, 31.6, 33.3 |
| A send has no system call, and one lock | 16.6, 15.1, 14.9 | 10.0, 10.7, 9.9 | 21.1, 21.5, 22.7 |
| The cipher's text is prefetched | 16.8, 14.7, 15.1 | 9.7, 10.9, 9.9 | |
| One buffer of huge pages | 16.6, 15.0, 14.6 | 9.7, 10.6, 9.5 | |
| Prefetched input, streamed gathers | 16.1, 14.4, 14.3 | 9.6, 11.2, 9.6 | 19.8, 21.9, 22.0 |

- **The cipher** alone, from cold memory, went from 0.128 to 0.085 ns a byte, and in the cache from 0.068 to 0.077. Pieces of 768 and 6,144 bytes took 0.091 and 0.130.
  We expected 0.9 ms a run from that. Whole runs do not show it, nor a gain from the one buffer.
- **A send reads the clock only if a launcher is to be told** of its time. The synthetic host has none, so launched runs pay two readings more than it does.
- **Small slabs are gathered in one pass.** The last shape went from 20.2, 19.8 and 19.5 to 20.4, 19.2 and 18.7.
- **Scattered cells** took 28.6, 31.1 and 29.8; with streamed gathers 26.6, 26.1 and 26.5; and with the list of stretches sized early 26.1, 24.5 and 26.0.
  Alone, in ns a value for 256,000 and 4 million cells: cached gathers 0.86 and 3.1, AVX-512's streamed 0.76 and 3.1, scattering 0.81 and 2.6, and **single loads, streamed, 0.65 and 2.1.**
- **A sender's links wait for its first key exchange,** for up to 0.5 s, and then resume. With two senders and four ranks that saves one exchange of three:
  17.6, 16.9 and 18.3 became 16.3, 15.4 and 15.7. It saves more with more ranks for each sender, and as many on the ranks.
- **Python** wrapped the signal handlers for every call. A send needs that only if it can call back: under MPI, or when unbuffered.
- **Fortran** copied every array. Our first way to spare that took `row(1)` for the first element, and sent wrong values: gfortran counts an expression's from 0. The older tests caught it.

`scripts/bench library` gave these ms a run. They are single runs, and the machine was busier before, as C's rows show.

| 64 cells x 10,000 steps | Before | After |
|---|---|---|
| C: consecutive; scattered | 24; 26 | 28; 17 |
| Python | 245; 247 | 45; 60 |
| C, 4 MPI ranks | 292; 828 | 290; 375 |
| Python, 4 MPI ranks | 3,055; 5,063 | 759; 1,164 |

## What lost

None of these differed from the 15.9 and 16.0 beside them by more than the noise. A first trial, with 21.1, was noisier still. Each changed only constants.

| | ms a run |
|---|---|
| Writes of 512 KiB (`kBatchBytes`) | 17.6, 15.7 |
| Writes of four whole loopback packets | 15.8, 16.1 |
| An outbox of 32 MB (`kEnoughBytes`) | 18.0, 16.0 |
| An outbox of 512 KiB, and no streamed stores, to encrypt from the cache | 15.6, 16.3 |

We did not share resumption keys among a process's runs, which [would flatter the benchmarks](crowds.md#resuming), nor send them over MPI, which is not encrypted.

## What a tester who had not written it found

No wrong value, on real processes. The trials were 22 forms of Fortran argument in both precisions; 16 odd NumPy arrays, overwritten after each send; scattered cells and ghosts under MPI,
with a rank paused or killed as the senders' links opened; 48 signals at random moments; children of `fork`, `_Fork` and `vfork`; and a directory replaced or deleted in mid-run.

Under `ulimit -v`, a run that does not fit fails at its first send, and says why. A run of 70 MB fitted in 120 and 200 MB, but not in 150, we think because glibc then has room to reserve 64 MB for the sending thread.

By reading, waiting for the first exchange weakens nothing. Each link still proves itself, and mixes its own handshake into its keys. But more links are now resumed ones, whose forward secrecy comes up to an hour late.

## What is next

- **A process's first attach takes 7 to 10 ms.** Most is the exchange and OpenSSL's own start.
- **Scattered ids** cost about 40 ns each to attach, for a stretch and a piece each in fresh memory.
- **Under MPI a small send takes about 6 µs a rank,** and over twice that in Python. Each is a reduction.
- **Sparse slabs** are compacted where they lie, and the pages that this frees are not used again.
- Encrypting the kept copy in place and lending its pages would save up to 2 ms. But a handoff sends the same values on two links at once.
