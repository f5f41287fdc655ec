# All outlines were held in memory

**How it showed.** An export of 60 steps took memory for its whole GeoPackage twice.

**Found by.** A model-run test of the clients.

**Cause.** The database was built in memory, since SQLite would open the draft by its name, which others may be able to replace.

**Fix.** SQLite writes through a small file system of ours, which opens the draft's descriptor.

**Test.** `test_outlines_of_many_steps_take_little_memory`.

**Cost.** About 70 lines.
