# After a rollback the study waited for a retired rank, which nothing could start

**How it showed.** A `--data-dir` was rolled back to before a drain, and the study restored. The status said to start or replace the drained rank. `--replace` said that there was no such rank.

**Found by.** A tester of the operator's tools.

**Cause.** The ledger had gone back and the roster had not, and nothing took a retirement back.

**Fix.** `quorra server --replace` accepts a retired rank. It returns as one that is leaving, with whatever data it finds, and is drained again when the study can do without it.

**Cost.** None.

**Test.** `test_data_that_went_back_to_before_a_drain_can_be_served`.
