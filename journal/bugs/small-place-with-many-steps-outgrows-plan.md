# A small place with many steps took many times the plan

**How it showed.** With 16 probes of 20,000 steps beside a mesh, a rank took 1.9 GB, where the plan said 0.36.

**Found by.** The independent review of 0.3.0, in its review of large studies.

**Cause.** Every shard has every slab, and one without cells had a state, a backlog and foresight like any other. The plan counted only series, and took all shards for equal.
Each job of a load also kept the whole table of every record in the log.

**Fix.** A slab without cells has no state, and empty sections. The plan counts each slab's bookkeeping, loaded and staged, and goes by the largest shards. A load reads one table at a time.

**Cost.** Every rank is planned as if it had the first shards, where the small places lie.

**Test.** `test_probes_with_many_steps_stay_within_the_plans_memory`.
