# An export waited a minute for data that had gone

**How it showed.** With the only rank's folder emptied, `quorra export` failed after 65 s.

**Found by.** A model-run test of the known issues.

**Cause.** It waited out its time, though no rank was left to answer.

**Fix.** If every rank runs, and the leader says that too many are empty, a reader waits only as long as for a node that has failed. A host that has joined a study still waits for the others when none answers: it cannot tell a study that has gone from one whose hosts are all rebooting.

**Cost.** It still takes about 15 s.

**Test.** `test_an_export_says_at_once_that_the_data_has_gone`.
