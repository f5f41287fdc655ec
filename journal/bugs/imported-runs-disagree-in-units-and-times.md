# Runs in other units, datums, times or lengths went into one map

**How it showed.** A run in feet counted among runs in metres if the field was an expression, or had no units. `m TAW` passed for `m NAP`. Steps of an hour counted among steps of a minute, and with `@last` so did a run that had crashed.
An axis of ensemble members became cells. Outputs that came a second late moved all the times back by one step. A table of weights went to the files by their order, and `*{id}` took only a number's last digit.

**Found by.** A model's test of 0.6.0.

**Cause.** Files were compared only with the study, and never with each other. Where a name or an axis could be read in two ways, the import chose one.

**Fix.** A fed or imported run declares the units and the datum that its files state, and the ledger holds all runs to the first. An import sends the commonest units first, so one odd file cannot bind the rest.
It compares each run's first time, interval and length with the others', to within half a step. An axis of runs, a table of weights that does not name the files, and a name that fits two rows are refused.

**Not taken.** Declaring times to the ledger. Those declarations must be equal, and solvers write late. A feed into a study without times is also the documented way to send runs whose times differ.

**Limit.** Runs that counted under 0.6.0 declared nothing, so the first later run sets the units.

**Cost.** Runs that are meant to differ in their times or lengths need `--any-times`.

**Tests.** `tests/system/test_import_agreement.py`, and `test_a_row_is_found_by_name_or_not_at_all` in `test_import.py`.
