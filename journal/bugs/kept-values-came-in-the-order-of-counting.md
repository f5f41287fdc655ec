# Kept values came in the order of counting

**How it showed.** A user gave `maps.peak_values.values` to SALib, which takes results in the order of its sample. Its indices were wrong, and nothing failed.

**Cause.** The dimension `run` was the manifest. Runs are launched in a shuffled order, and count when they end.

**Fix.** A dataset and every export sort their runs by id: values, gauges, parameters, weights and scenarios. The HTTP API keeps the manifest's order, because
a reader relies on its only growing. `run_order` gives each run's place in the manifest, so that a file still says enough to replay its estimator.

**Test.** `tests/system/test_run_order.py`.
