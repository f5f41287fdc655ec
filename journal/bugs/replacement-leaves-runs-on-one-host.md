# A rank that was replaced on its partner's host left runs on that host alone

**How it showed.** One of three hosts was lost in a power cut, and `--replace` started its ranks on one of the other two. Some shards then had both holders there. Runs were acknowledged all the same, until balancing had moved those shards, and the loss of that host would have taken them.

**Found by.** A tester of the core, by reading.

**Cause.** The commit rule asked for as many hosts as the shard's holders were on. No move may put them all on one, but a holder that changes its host needs no move.

**Fix.** The ledger's state remembers which shards have spanned hosts since the voters last were on one. While such a shard is back on one host, and another has not been drained, commits wait, and the status says so. The shard gets a second host with the repairs, and no longer after the balancing of primaries. No file or message changes.

**Cost.** Acknowledgments pause while those shards are copied. They also do if a study resumes with its ranks grouped otherwise, on two hosts or more. A study that grows from one host does not pause.

**Test.** `Hosts.OneOfThreeThatIsReplacedOnAnotherLeavesNoRunOnThatAlone`.
