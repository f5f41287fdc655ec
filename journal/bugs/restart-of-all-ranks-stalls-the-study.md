# A restart of all busy ranks stalled the study

**Found by:** the whole Lockgate run, and then a model-run stress test with eight slow ranks.

**How it showed.** Up to half of the ranks were shed, and about 65 runs counted in 75 s, for 440 with no restart.

**Cause.** Runs were handed off to ranks that were themselves loading. The first rank back inherited all that it held. The lateness that followed shed ranks, which added loads.

**Fix.** [A recovery](../shedding-storm.md#a-recovery): while most ranks load, nothing is handed off and nobody is shed, and ranks that went together are awaited together. [Smaller restarts](restart-of-some-ranks-stalls-a-saturated-study.md) were mended later.

**Tests:** `Restart.*` in `tests/sim/scenarios/stalls_test.cpp`; and on real processes, `tests/reported/test_restarts.py`.
