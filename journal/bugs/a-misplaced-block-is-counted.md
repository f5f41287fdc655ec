# A block of another record passed its checksums, and was counted

**How it shows.** A disk puts one write in the wrong place, or drops one, so that a record's codes are those of another. A binned map then has one run twice and lacks another, with nothing logged.
The next count turns that into a checkpoint with good checksums. The backup fetches it and deletes its own sound log, so the map is wrong for good. Kept values went the same way into archives.

**Found by.** A model's test of 0.6.0, on real processes.

**Cause.** A block is read in parts, so it was checked only against its own first 12 bytes. Nothing compared those with the record's table.

**Fix.** The table has a checksum of each block's first 12 bytes, which every reader checks. A record or archive that an earlier release wrote has none, so its block is checked whole, and the process remembers how it begins. A record that is read whole must also have the header that the rank knows.

**What we did not do.** Seeding the block's own checksum would have made 0.6.0 take new records for damaged ones, so every stored study would have needed a migration, which a full disk refuses.
Checking whole sections only in counts would have left the maps wrong until then.

**Cost.** 6 bytes for each section of such a record. After each start of a rank, the first question that needs an older block reads it whole, even for one cell, and the rank keeps an entry in a hash table for it.

**What failed.** The first fix left out older *archives*, since nothing is made from them. A model's test then had `/v1/values` give 11,520 wrong values from a study that 0.6.0 had stored, after misplaced writes on one disk.

**Test.** The `MisplacedWrite` scenarios, and the `WindowBlocks` tests.
