# A drained coordinator was made up for at the next start

**How it showed.** One of two coordinators was drained. After `quorra down` and `up` there were two again, though a drain is to survive a restart.

**Found by.** A tester of the operator's tools.

**Cause.** Every start added coordinators and etcd members up to the study file's numbers.

**Fix.** Those that were drained from a host that stays are taken off those numbers, unless the file has changed them. At first each host of `--hosts` still got one of each. Now one whose own were drained gets none.

**Cost.** None.

**Test.** `test_a_drained_coordinator_stays_away_after_a_restart`, and `test_a_drained_coordinator_stays_away_when_its_host_is_listed_again`.
