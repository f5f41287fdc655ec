# A start reads only what was written lately

**The problem.** After a crash, a rank read and checked every byte of its files before it served. A binned field has no state to load, so that scan was
its whole restart: 7.9 s on 11 GB in a prototype, and minutes at Lockgate's size. Only a stop in good order left [an index](resuming.md).

| Option | Verdict |
|---|---|
| Read every header, and check only the last record of each file | A power cut can tear any record of the last append, and a shared log's append has many. A torn record would count as a copy. |
| The same, but check the whole last append | Nothing in a stored file says where an append began, so it needs a new format or a bound on an append's size. It also takes one read for each record, and believes a file that somebody else has overwritten. Not built. |
| **Renew the stop's index while the rank runs** | It needs no new format, and it replaces no check: what the index does not list is read as before. |

**The rule.** The index gives each file's first so many bytes, which were synced, and the segments in them. A start believes that if the file's version is unchanged.
If the file has grown, the start compares the last listed header, and reads the rest. If the file has changed without growing, the start reads all of it.
A rank renews the index once it has written 128 MiB, at most once a second. Such copies are [unchecked until they are scrubbed](resuming.md#a-copy-counts-once-it-has-been-read), and every read is checked.

**Measured.** One rank had 10.5 to 13.2 GB of a binned field's files, and wrote about 330 MB/s, on four cores of a busy machine. It was killed four times. Its starts read 64 to 451 MB, and the gaps in
acknowledgments were 1.0, 1.9, 0.5 and 0.7 s, where the longest without a fault was 0.6 s.

A start once took 4.5 s to read 161 MB, while others kept the disk busy. Each shard may have a log that has grown, and those were synced and read one after another. A start now reads eight files at once. We did not measure that change by itself.

**The trap.** An append to a shared log is noted for its shards one by one. An index that saw only the later shards' records would hide the earlier ones from the next start,
although they had been synced. So a shared file's length is taken before any shard's segments, and only from appends that are complete.

**What the simulation found.** A rank that had given up all its shards kept its index for good, in 39 of the first 423 seeds. Seven seeds in ten now renew the index once a second.
Seed 3121 then lost a shard. A scan that meets an unreadable header passes over the rest of that disk block, and a sound record began there. The running rank knew of that record and relied on it,
but its index left out the whole damaged file. The index now lists the sound segments of such a file as hints, and a start checks each one that its scan has missed.
