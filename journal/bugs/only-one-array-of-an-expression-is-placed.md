# Only one array of an expression was placed

**How it showed.** A level was turned by its `GeoTransform`, and its bed was not, so depths of 1 m counted as 9, 1 and -7 m. A bed with one step of
its own was refused.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** Only the first array's centres and times were checked. Only an array with no axis of time could go with every step.

**Fix.** Arrays that are combined must agree in their centres and times. One that says nothing of its place is refused if another was turned. In an
expression, one with a single step goes with all.

**Test.** `test_arrays_that_are_combined_must_agree` and `test_a_bed_with_one_step_goes_with_every_step`, in `tests/system/test_feed_every_way.py`.
