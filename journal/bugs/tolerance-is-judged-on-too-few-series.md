# A tolerance was judged on too few series

**How it showed.** A field of 2,100 series was judged on 1,050, where at least 2,048 were promised. And one sampled series that varied was enough for a verdict.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** The sample's period was rounded up. The share of the sample that met the tolerance was taken for that of the field.

**Fix.** The period is rounded down, for each step by itself. Unless every series is judged, the sample must show with confidence that 95% of the field meets the
tolerance: that takes about 96% of 2,048 series, and cannot be shown by fewer than 72.

**Cost.** Up to twice as many series keep their values in a field with a tolerance, or one for each step if that is more. A large field of which less than
about 4% is ever wet does not stop early, and its verdict says why.

**Test.** `test_a_few_wet_series_meet_a_tolerance_only_if_they_are_all_that_there_is`, and `test_a_tolerance_is_judged_on_2048_series`.
