# Runs that all flood one small area were counted one in each epoch

**How it shows.** A hundred runs along one river finish together, and take an epoch each. With a falsely large `footprint_share` they take six.

**Found by.** A model's test of 0.6.0.

**Cause.** A rank's memory for an epoch's records was divided evenly among its shards. The leader fitted the wettest shard's record into that one share, while the others went unused.

**Fix.** A primary divides the sum of its shares by the bytes that the proposal's runs have in each shard, which it knows before it folds. It reports each record's size against the part that it had, so the leader's rule for a batch is unchanged.

That alone changed nothing on real servers, where there was a second cause. The plan takes each run's bookkeeping out of the staging budget, and in a nearly dry study that left less than one real run. But staging counts half of that bookkeeping itself, so it was taken twice. It no longer is. That brought 110 runs from 110 epochs to 46. A sparse study now also plans for up to 128 MB of staging, in place of 32, which its room for the worst run already covered.

**Cost.** A rank's own records take no more than before. But it may be the backup of several other ranks' wettest shards at once, and then holds more than its budget for a moment. On three ranks that is half as much again at most, by calculation.

**Test.** `LargeRuns.ThatAllFloodOneShardShareEpochsAsIfTheyWereSpread`, and `BinnedPlan.AStudyThatIsNearlyAllDry…`.
