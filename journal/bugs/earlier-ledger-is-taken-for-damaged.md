# An earlier commit's ledger was taken for a damaged one

**How it showed.** A study from an earlier commit of 0.4.0 was accepted. Each rank cut its ledger at the first lost attempt, and the advice to restore
then dropped the runs after it.

**Found by.** A tester of the operator's tools.

**Cause.** Two of the ledger's operations had gained a member, and neither the directory's format nor the protocol's version had been raised.

**Fix.** Both are raised, so such a study is refused, and left as it is.

**Cost.** A study of format 6 must be finished with the commit that began it.

**Test.** `Directory.RefusesAStudyOfAnEarlierFormatAndSaysWhy`.
