# One weighted map of a study with many events took gigabytes

**How it shows.** A hazard map of 16 million cells and 40,000 events takes 3.7 GB in the leader and 2 GB in a rank, whose plan allows 0.7.

**Found by.** A model's test of 0.6.0.

**Cause.** Such a map is cut into thousands of reads, and each carries all the weights. The leader encoded up to 4,096 for each rank at once. The rank queued them all, each with its own copy of the manifest too.

**Fix.** A query has at most 8 MiB of reads on their way to each rank, but at least eight reads. The reads of one epoch share the manifest.

**Cost.** Each read still carries the weights over the network.

**Test.** `Gathering.ReadsWithManyWeightsGoOutAFewMegabytesAtATime`.
