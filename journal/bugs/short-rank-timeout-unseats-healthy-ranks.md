# A short `rank_timeout` unseated healthy ranks

**Found by:** a model-run check of the known issues.

**How it showed.** With 0.3 s, an idle study moved over 200 shards in 10 s.

**Cause.** Ranks report every 0.5 s, and the leader does not notice a pause of its own of under 1 s. The order of the timeouts was asserted only for the default.

**Fix.** Less than 2 s counts as 2 s, and the assertions now use that figure. A new leader always awaits a rank's first word for at least 1.5 s. A refusal would have broken study files that the reference allowed.

**Cost.** A silent rank cannot be given up in under 2 s. Runs stop waiting for it sooner, by handoffs.

**Tests:** `StudyFile.RankTimeoutIsNeverShorterThanAHealthyRanksSilence`, and `test_a_rank_timeout_that_is_accepted_does_not_unseat_healthy_ranks`.
