# Withdrawn runs stayed in the results, in silence

**How it showed.** One run of a dam-breach study was in feet, and was withdrawn. `depth_max` still held it, and `warning` was empty.
The manual's recipe, `peak_values.quantile(0.95, "run")`, held it too, although the maps of `peak` did not.

**Cause.** Only `weights_statement` said which fields still include the run. Kept values were given out as they are stored.

**Fix.** The servers give NaN for a withdrawn run's values in a kept field, so every reader gets the same. Dropping the run from the
dimension `run` was rejected, because the other fields and the manifest still have it. `study::caveats` names the fields that cannot leave it
out. That text is the `warning` of the HTTP answers, of datasets and of every export, and is in the report.

**Test.** `tests/system/test_withdrawal.py`.
