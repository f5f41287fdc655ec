# A link that the solver made evaded the feed's reservation

**How it showed.** Each run's script began with `ln -s /scratch/out out`, and was fed as `out/out.h5`. Runs that went at once all counted, from one file.

**Found by.** A developer, following a lead.

**Cause.** The feed reserves a pattern's real path before it starts the solver. Each run had thus reserved a path in its own work directory.

**Fix.** A new file that proves to be neither where it was reserved nor in the work directory is held to [the rules for a feed without a command](../feed.md). To reserve it
once it is seen would leave a race. A private folder that is newer than the solver, and whose name nothing spells out, is taken for the run's own: a first mend
refused `mkdtemp` with a prefix.

**Cost.** A loop by hand whose solver links to one shared folder needs `--own-files`. A solver that copies its output from a shared path, or makes a hard link to it, shows the feed nothing.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
