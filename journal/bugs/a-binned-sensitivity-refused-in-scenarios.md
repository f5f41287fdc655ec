# A binned field's sensitivity was refused in a study with scenarios

**How it showed.** A study had scenarios, and a field with both `absolute_error` and `sensitivity`. Its runs counted, but `quorra export` failed with
"the question's regression is not of this epoch", so the study had no `maps.nc`.

**Found by.** A model-run comparison of binned fields with the same fields under `keep_values`.

**Cause.** A question about sensitivity carries a regression over its own scenario's runs. Before it read any file, a rank compared that count with the runs of all scenarios.

**Fix.** The first check no longer compares the count. The scan, which counts each scenario's runs, still does.

**Test.** `tests/system/test_binned_scenarios.py`.
