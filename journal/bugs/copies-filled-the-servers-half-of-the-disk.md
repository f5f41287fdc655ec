# The copies of inputs filled the servers' half of the disk

**How it showed.** Four copies of 100 MiB passed the check on a disk of 945 MiB, but overlapping runs held eight. The servers waited for room, and the runs for the servers, for ever.
And 4,500 files of 60 kB were not counted at all.

**Found by.** A model's test of 0.6.0.

**Cause.** The check counted `concurrency` copies of the files over 64 KiB, and nothing bounded the trees that were given out.

**Fix.** Small files and templates count too, in whole blocks. Beyond `concurrency`, a run starts only if its copies still fit in the half.
Refusing at twice the size would have stopped studies that work well without overlap.

**Tests.** `tests/system/test_room_for_copies.py`.
