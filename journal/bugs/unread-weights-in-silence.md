# Opening a study does not warn of edited weights

**How it showed.** Rates were edited, and `quorra reweight` forgotten. `quorra.open` warned only if it had to write `maps.nc`.

**Found by.** A model-run tester of the clients.

**Cause.** The check came after the return for a current file.

**Mend.** It is made on both paths.

**Test.** `test_opening_warns_of_rates_that_were_never_given`, in `tests/system/test_current_results.py`.
