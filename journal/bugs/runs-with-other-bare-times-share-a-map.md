# Runs whose times had no units, and differed by a factor, shared a map

**How it showed.** One run wrote 600, 1200 and 1800, and another twice those. Both counted.

**Found by.** A model-run test of the known issues.

**Cause.** Such times were compared with the study's only in proportion.

**Fix.** Each run declares its interval, and the ledger holds it to the other runs'. It is rounded to the study's if it fits that in some usual unit,
since a solver may write each step a little late. Times that fit no unit, and are also uneven or only two, give the roundest interval that fits them.
The same factor shows whether a short run begins with the study, which was checked only for times with units.

**Cost.** Sound runs with few, late steps in no usual unit may round differently, and are then refused until the study is given their own times.

**Still open.** One factor in every run's times cannot be noticed. A study has a step of 600 s, and its files say 0, 1200 and 2400. They are wrong if those are seconds, and right if they count
time steps of 0.5 s. The study and the files are the same in both cases, so to refuse one refuses the other, and 0.4.0 promised that such times "need only be in proportion".
The manual states this, and `test_times_that_are_all_off_by_one_factor_are_refused` shows it, as an expected failure.

**Test.** `test_times_without_units_are_held_to_other_runs` and the two after it, in `tests/system/test_feed_every_way.py`.
