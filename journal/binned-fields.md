# A field that is coded at the solver, and summarised on disk

## The problem

With `error = 2`, a value can only be coded against its cell's state. So all of that state must be in memory before any commit, which for Lockgate is 479 GB,
and four bytes a value cross the network. The error is also in percentile points, which said nothing about metres: on a real dam breach a map was up to 751 mm off.

With an error in the field's units, a value's code is its bin on a scale that all cells share. [The codes and the histograms](binned-codes.md) have their own entry.
This one is about the rank: what a record and a checkpoint hold, and how a map is read from them. The ledger and the commit protocol did not change.

## A record is sorted by strip

A prototype logged each run's part as it came, with one checksum for each step. One cell's series then read, and checked, its shard's whole log.

| Option | Why not |
|---|---|
| Parts as they came, each with a list of its strips' checksums | A series takes two reads for every step of every run: about 60,000 for 120 steps and 256 runs. |
| A section of the record for each strip | The table has 12 bytes for every strip, even in a shard that the run did not touch. That is 72 kB for one step of 6 million cells. |
| **A block for each chain, with a window for each strip that is wet** | We chose this. A series takes one directory and one window for each chain of each record. A shard that is all dry costs a few dozen bytes. |

These figures are arithmetic, not measurements. The block is the one that kept values already used, so the writer, the directory and the batched scan are shared.
Its price is that a map reads the whole of its chain, although it decodes only the steps up to its own.

A record also lists its runs' ids, which scenarios and sensitivity need. Taking them from the manifest would have meant copying that for every read.

## A checkpoint has a section for each strip and step

One section for a chain of a wide shard would be hundreds of megabytes, and a scrub holds a whole section in memory. So each summary is a section, and the segment's own table is the index.
A dry strip's section is empty.

## When the log is counted

The rule is the one that the other estimators have: a checkpoint is due when the log is twice the state. Only the data can tell how large the state is, so we take the last checkpoint's size,
but at least that of 128 runs' records. The first checkpoints thus count some hundreds of runs, and later ones more as the histograms fill.
The prototype counted every 256 runs, whatever their size. That would rewrite a whole national domain for 256 small events. A longer log writes less, and makes a first map slower, and [a longer one was tried](binned-write-path.md#what-failed).

## What memory can no longer do

A primary with a damaged log used to write a checkpoint from memory. A binned field has nothing there, so the shard is repaired from another holder or from a handoff, as kept values are.
For the same reason, a primary whose disk is full holds the refused records in memory for its readers.

## How it is checked

`quorra-sim --binned` gives one field or both such an error. Its checker codes the sent values afresh, with no chains, files or counting, and requires the same bits. It also sorts the values, and requires the stated error.
`test_absolute_error.py` does the second on real processes.

The first seeds found one fault, in a mixed study. A shard with no cells of a kept field has no archives, so it refused that field's empty map for ever, once its log had been shortened.

Before the release, two sets of new `--binned` seeds ran, spread over the options for hosts, drains, edits, footprints, kept values, scenarios and moments.

| Commit | Seeds | Failed |
|---|---|---|
| `08cc151d` | 20,000, from 71,000,000 | One, which was [a loss in a drain](bugs/drained-rank-leaves-with-an-unreadable-handoff.md), now mended |
| `0daa8119` | 20,300, from 72,000,000 | One, `--binned --keep-values --seed 72801199`, which still fails |

By our reading of its trace, the second is the checker's mistake. Every copy of epoch 3 was synced at 12.6 s, but a troubled etcd kept the commit waiting until 17.7 s. Meanwhile, at 14.7 s, a fault damaged one copy.
The checker excuses a harmed disk until it is repaired, and allows only 1 s for an epoch that no ledger names yet. So it took that disk for repaired, and then found one copy missing. The other was sound, and the rank fetched the run again 5 ms after the commit.
We have left the checker as strict as it was. The seed does show that the leader does not count the copies again when a commit has waited, which [the protocol](../docs/internals/protocol.md) says.

## The first whole study, before any tuning

This is `scripts/bench throughput`: 4,000 unpaced runs of normal values, which are noise and so the worst case for the codes. It ran three times on each commit, in turn, on 32 cores of an AMD EPYC.
Every run's answers passed their check. The table gives the medians, with the ranges.

| | `dea97ece`, `error = 2` | `8cbdc463`, 1 cm |
|---|---|---|
| Million values a server CPU-second | 39.0 (37.9 to 39.2) | 84.7 (84.2 to 85.1) |
| Million values a CPU-second of the solvers' library | 193 (172 to 196) | 108 (108 to 111) |
| The servers' peak memory, GB | 5.6 (5.6 to 5.7) | 4.6 (4.6 to 4.6) |
| Bytes written a value | 3.2 | 3.1 |
| Acknowledgments' p99, s | 9.1 (6.8 to 10.6) | 7.5 (7.3 to 7.9) |

The servers are 2.2 times as fast, where the aim is 3. The library takes 1.8 times the CPU, although the kernel alone encodes in about 1 ns a value, and memory has hardly fallen. [Profiling](binned-write-path.md) came later.
The binned study committed its runs in only 32 to 34 epochs, against 212, so staging and records of over a hundred runs are the first suspect for the memory.
