# Gauges decided the tolerance

**How it showed.** A study with 64 gauges in calm water stopped at its first count, as within its tolerance in 95% of the series. Only half of those that varied were.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** The verdict took every series that keeps its values. Gauges are wet on purpose, so 7,680 of their series outvoted 168 random ones.

**Fix.** Only the series that chance picked are judged. A gauge counts at a step if chance picked it too.

**Test.** `test_gauges_do_not_decide_the_tolerance`.
