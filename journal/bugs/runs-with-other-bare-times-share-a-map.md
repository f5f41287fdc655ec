# Runs whose times had no units, and differed by a factor, shared a map

**How it showed.** One run wrote 600, 1200 and 1800, and another twice those. Both counted.

**Found by.** A model-run test of the known issues.

**Cause.** Such times were compared with the study's only in proportion.

**Fix.** Each run declares its interval, and the ledger holds it to the other runs'. It is rounded to the study's if it fits that in some usual unit,
since a solver may write each step a little late. Times that fit no unit, and are also uneven or only two, give the roundest interval that fits them.
The same factor shows whether a short run begins with the study, which was checked only for times with units.

**Cost.** Sound runs with few, late steps in no usual unit may round differently, and are then refused until the study is given their own times.
One factor in every run's times cannot be noticed, since that is just what another unit looks like.

**Test.** `test_times_without_units_are_held_to_other_runs` and the two after it, in `tests/system/test_feed_every_way.py`.
