# A tolerance was met in 95% of the series when 91% met it

**How it showed.** In 4.5% of the series p5 was far outside the tolerance, and in another 4.5% p95 was. The verdict was that it was met.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** Each percentile left out its own worst twentieth of the series.

**Fix.** Series are ranked by their worst percentile, and the same ones are left out for all. `errors` has each percentile's largest error in the rest.

**Test.** `test_every_percentile_of_a_series_must_meet_the_tolerance`.
