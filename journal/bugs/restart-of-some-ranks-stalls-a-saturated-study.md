# A restart of some ranks stalled a saturated study

**Found by:** a model-run stress test with eight slow ranks.

**How it showed.** With one or four of them killed, runs waited for most of a minute, and healthy ranks were shed.

**Cause.** Only a restart of most ranks began a recovery. Otherwise handoffs, moves and shedding gave more work to ranks that had no time for it.

**Fix.** A recovery begins whenever shards must be loaded and the other ranks have no slack. [The design's page](../shedding-storm.md#one-rule-for-any-number-of-ranks) has the figures, what failed, and the cost.

**Tests:** `RestartUnderLoad` and `Restart.*` in `tests/sim/scenarios/stalls_test.cpp`; and on real processes, `tests/reported/test_restarts.py`.
