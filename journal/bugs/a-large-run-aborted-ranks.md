# A run with over 2 GiB in one shard aborted ranks again and again

**How it shows.** The primary aborts as it sends the record to its backup. The run is handed off, since a solver sends small frames, and is acknowledged. Each keeper then aborts whenever it is asked for that handoff, and the shard's maps are gone.

**Found by.** A model's test of 0.6.0.

**Cause.** A record, a handoff or an archive travelled in one frame, of at most 2 GiB. That was safe while a shard had 2 million series. A binned field's shards are cut by one step only, so nothing bounded a run's share of one.

**Fix.** `Channel` sends any message that is too large for a frame in fragments, and joins them. That mends every sender at once, the ledger's snapshot among them, and a study that already has such a run goes on.

The other sizes of 32 bits were then followed back to what a user can do:

| What could overflow | What limits it now |
|---|---|
| A section of a record of several runs, if large runs follow small ones. The record's size was checked only after it was made. | The primary adds up the codes first, and refuses the proposal. |
| One run's kept codes in one shard, which are one section. | A new study's shards are cut to fit the worst run. In an older study, the solver's library gives up such a run before it is whole. |
| A checkpoint's table, with very many cells, steps and scenarios. | The study is refused before it starts. |
| One strip's summary at one step. | The plan's memory, which now [allows for it](a-fine-error-outgrew-the-memory.md). That rests on `expected_range`, and nothing else checks it. It takes about a million runs whose values all lie in different bins. |

**Not chosen.** To cut every study's shards for its worst run would rescue no stored study, and would give a study with footprints hundreds of shards.

**Cost.** A message of over 2 GiB is copied once more as it arrives. Smaller ones travel as before. A new study that keeps a binned field's values may have more shards.

**Tests.** `SmallFrames`, `LargeRuns`, two of `BinnedPlan`, and a tenth of the simulation's seeds, whose frames are smaller than a run's share of a shard.
