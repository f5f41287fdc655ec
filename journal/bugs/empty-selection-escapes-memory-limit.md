# A request for no cells in JSON escaped the limit on memory

**How it showed.** With `cells=0:0&format=json`, 128 statistics, six planes and 50,000 steps, one request took the
leader from 27 MB to 2 GB.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The answer's size was reckoned by its values, of which it had none. But it had an empty list for each
statistic, plane and step.

**Fix.** An empty list counts as one value.

**Test.** `test_an_empty_selection_keeps_to_the_memory_limit`.
