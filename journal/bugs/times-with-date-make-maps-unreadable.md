# Times with a date made the maps unreadable

**How it showed.** With `units = "hours since 2020-01-01"`, a finished study with an arrival time raised `ValueError`,
and a duration came back as a date.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** Derived times took the clock's units whole. xarray then converted them, which fails for a time that never
comes.

**Fix.** Derived times have the plain symbol, such as `h`, which no reader converts. `quorra.open` leaves times as
numbers, as it does while the study runs.

**Test.** `test_a_study_whose_times_have_a_date_can_be_read_after_it_stops` and `test_other_programs_read_the_times`, in
`tests/system/test_readers.py`.

**A second case.** Plain xarray refused a file whose times were in "hours since the breach". Where no date follows, "since"
now becomes "after".
