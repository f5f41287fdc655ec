# Finished runs were blamed for waiting for disk room

**How it showed.** With the disks short, each finished run was fenced for making no progress, and failed for good.

**Found by.** The independent review of 0.3.0, in its review of the protocol.

**Cause.** The leader saw no outage, since every rank was up.

**Fix.** A sealed attempt's clock stands still while the status names any wait, or a proposal is stuck. If it is given up all the same, that
never counts against its run.

**Test.** `test_runs_that_wait_for_disk_room_do_not_fail`, in `tests/system/test_blame.py`, and the scenario
`Timers.FinishedRunIsNotBlamedForRanksThatCannotReachEachOther`.
