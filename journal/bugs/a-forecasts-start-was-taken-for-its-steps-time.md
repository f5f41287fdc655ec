# A forecast's start was taken for its step's time

**How it showed.** cfgrib saves a GRIB file with `time` for the forecast's start and `valid_time` for the step. Steps six hours apart counted in a study that said one hour.
One file with several lead times was refused for its shape.

**Cause.** The first variable called time was taken. It was the same in every file, and a constant time is not checked. The axis called time was always that of the steps, even with one entry.

**Fix.** A variable that is labelled as a forecast's start gives way to any other time. Without another, the lead time is added to it. It is the step's time only where the file has nothing else, as in a series of analyses.
If an unlabelled time stays the same while the lead time changes, the intervals are those of the lead times. A lead time's axis may be that of the steps.

**Tests.** `tests/system/test_feed_forecasts.py`.
