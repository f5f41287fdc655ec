# A run that killed its node was retried for ever

**How it showed.** By reading: a solver that always brings its node down, as by exhausting it, kept the study from
ending.

**Found by.** Someone reading the code. Who it was is not recorded.

**Cause.** A lost node never counted against a run.

**Fix.** It does once that run has lost ten.

**Test.** The unit test `Launcher.ARunThatKillsEveryNodeIsGivenUpButOneThatIsUnluckyIsNot`.
The count has since [moved to the ledger](run-is-excused-without-limit.md).
