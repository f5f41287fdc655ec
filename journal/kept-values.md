# Keeping every value of a small field

> **Superseded in part.** Kept values are now stored [as wet values in windows](exact-maps.md), behind [one interface for each field](field-interface.md), and within [a budget](kept-disk.md).

**The problem.** Maps of percentiles cannot answer a question that is thought of afterwards: a conditional map, new weights, or the
interactions of two inputs. A small field's values can. Lockgate's peak is 0.83% of each run, but that is still 128 GB a copy, so it cannot be
in memory. It needs the promises of the maps, under all the same faults.

**In the log, there was no choice to make.** A run's values are further sections of its epoch's record. They are synced and replicated with
it, count only if the ledger names its proposal, and are made again from a handoff. So a dead run leaves no trace, by no new rule. The question was
where they go when a checkpoint lets the log be deleted.

| Option | |
|---|---|
| Nowhere: never delete the log | Lockgate's log is 15 to 30 times the kept values. Not built. |
| A second log, written at each commit | Each value is written once, but every shard has a second sync in every epoch, and a second stream to catch up on. Not built. |
| Copy them all into each checkpoint | Built first (b251fe6). Whatever copies a shard then copies them, with no new message. |
| Files that are merged as they double | The writing grows with the logarithm of the runs, and one merge rewrites half of everything. Not built. |
| **Append them once to an archive, just before the checkpoint** | Kept. A checkpoint counts only if archives have all its runs, and a backup fetches those first. |

**Our wrong guess** was that the copying could be kept cheap by letting the log grow with the kept values, so that the run count would double
between checkpoints. That holds if the kept field is the whole study, as it was in our first benchmark. With a peak of 120 steps, the other fields' codes
decide when a checkpoint is due, and the copying is quadratic in the runs. It was worst on a small disk, whose logs are short.

`scripts/bench statistics --only cost-of-keeping` plays 4,000 runs of 120 steps and their peak, on 2,048 cells. Sizes are multiples of the kept values,
so for Lockgate 1 is 128 GB a replica. Each was measured once.

| | Written, with usual logs | With the shortest | Most disk, with usual logs | With the shortest |
|---|---|---|---|---|
| Nothing kept | 33.1 | 104.8 | 2.38 | 1.60 |
| In each checkpoint | 39.4 | 117.0 | 3.55 | 2.72 |
| **In archives** | 35.7 | 106.9 | 3.33 | 2.59 |

So keeping them adds 2.1 to 2.6 times their size to the writing, where it added 6.2 to 12.2. The servers' processor time was 87 s with and without them, and with
the shortest logs 105 s against 94, on a busy machine. An archive has about 4 MB, so a flipped bit costs that much copying, and not a whole shard's.

**What it costs.** There are two more messages and a third kind of file. A rank reads all its archives when it starts. They were laid out by run, until
[exact maps](exact-maps.md) needed them by cell. And a primary cannot make a damaged archive good from memory, as it can a checkpoint: it needs another holder.

**Runs must still not be stored.** A limit on the share alone would refuse the tutorial, whose peak is 3.3% of 102 MB. A limit on the size alone would refuse Lockgate's
peak. So a study is refused only beyond both, 1% and 10 GB. The share is of the values as the servers would get them, in the field's precision. Lockgate can therefore keep one
derived field, and not two.
