# Two seconds of read errors made former holders delete a snapshot's only copies

**How it shows.** A shard moves while a snapshot is pinned, so its former holders keep it only for that. Their reads then fail for a moment. They delete the shard, and the snapshot has expired for good.

**Found by.** A model's test of 0.6.0, on real processes.

**Cause.** A former holder kept a shard only while it could rebuild a pinned epoch *now*, and one failed read sets a segment aside.

**Fix.** It keeps the shard while it may be able to: if the segments that are set aside would do, or a file of the shard's own has not been read in full.

**Cost.** A former holder whose file is really damaged keeps that shard for as long as an earlier epoch is pinned, unless its disk is short.

**Test.** `Misreading.APinnedEpochOutlivesItOnRanksThatKeepAShardOnlyForThat`.
