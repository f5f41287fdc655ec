# Leaving dry cells off the wire

On separate machines the network was the limit, and every value cost 4.05 bytes on it. Yet 70% of the spillway's
values are exactly zero, and a volume fraction is 0 or 1 nearly everywhere.

## The options

We counted the bytes a value that each encoding would take, on twelve steps of different runs of 336,000 cells.

| Encoding | Spillway | Dry cells scattered (84% dry) | Atoms at 0 and 1, scattered | Normal |
|---|---|---|---|---|
| One value for a tile of 16 equal cells | 1.50 | 3.79 | 4.01 | 4.01 |
| A bit for each cell that is not zero | 1.34 | 0.77 | 3.01 | 4.13 |
| **Groups of 64: dense, constant, or a common value and a mask** | **1.30** | **0.84** | 3.04 | 4.02 |

Constant tiles were our first thought, and would have met the aim of 2.4 on the spillway. But the cells of an
unstructured mesh are seldom numbered with the dry ones together, and there tiles gain nothing. The mask of zeros
does nothing for a field whose constant is 1, or 101,325. So each group names its own common value.

We did not try a general compressor. The low bits of a solver's values are noise, so it could find little but the same
repeats, and a rank would have to decompress every value where it now reads most of them in place.

## What it costs

A group is made sparse only if that halves it, and a part only if it saves an eighth. Otherwise the rank would spend
more on expanding than the bytes were worth. That is why the scattered atoms, in the end, stay dense.

Before it tries a slab, a sender compares 8 neighbours in every 1,021 cells. If hardly any are equal, it sends the slab as it is.
So values that never repeat are not read again, and are still lent to the kernel and folded from where they arrive.

These are CPU times for 120 steps of 336,000 cells, in ns a value, on a busy Xeon. Two trials agreed within 4%.

| | Bytes a value | The sender | The rank, each time that it expands them |
|---|---|---|---|
| Normal | 4.00 | 0.05 | 0 |
| Spillway | 1.36 | 0.74 | 0.29 |
| Dry cells scattered | 0.84 | 1.30 | 0.49 |
| Atoms scattered | 4.00 | 0.66 | 0 |

The last row is the bad case: the sample finds repeats, the sender tries, and nothing comes of it.

## Left alone

- A solver still sets aside the full size for its copy of the run, and staging still counts a slot at its full size. So
  a dry study's ranks use less memory, but do not stage more runs.
- The fold is given expanded values. It could skip a constant group without expanding it.
