# `quorra cancel` of over 1,000 runs cancelled none

**How it showed.** It said that 'runs' must be a list of up to 1000.

**Found by.** A model-run test of the operator's tools.

**Cause.** It sent all the ids in one request, which the servers limit.

**Fix.** It sends them in pages, as `quorra retry` does.

**Test.** `test_any_number_of_runs_may_be_cancelled`.
