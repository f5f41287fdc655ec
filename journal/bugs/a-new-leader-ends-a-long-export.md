# A new leader ended a long export

**How it showed.** About 45 s after a failover, an export failed with "epoch 2 is no longer kept".

**Found by.** A model-run test of the readers.

**Cause.** A new leader knows no pins, and waits 30 s to hear of them. The export renewed its own every 150 s, and only between blocks.

**Fix.** One thread renews it every 5 s, from the snapshot to the end, as Python does.

**Cost.** One small request every 5 s.

**Test.** `test_a_long_export_outlasts_a_change_of_leader`.
