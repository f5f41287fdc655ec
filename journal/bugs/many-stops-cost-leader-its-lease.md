# With many percentiles and stops, no leader kept its lease

**How it showed.** With 99 percentiles and 18 counts in `stop_at`, each new leader lost its lease, and `quorra up`
failed.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** A leader builds an estimator for each field. Working out the corridors' slots took 3 s, since it was
quadratic in percentiles times counts.

**Fix.** There are no corridors: see [failed runs](failed-runs-break-stated-error.md). The work is linear in the
percentiles, whatever the stops.

**Test.** `test_a_leader_is_elected_with_many_percentiles_and_stops`.
