# An extended study states the places of its first count

**How it showed.** Extended from 10 runs to 400, a study said that its estimates were "at most 0 places away", and that this held at every epoch. Medians were 8 places off, which is within the error in points.

**Found by.** A model-run tester of the clients.

**Cause.** The example was of the planned count, and stood before the promise that it seemed to be part of.

**Mend.** It follows the promise, and an export works it out for the runs that are counted.

**Test.** `test_an_extended_study_states_the_places_of_its_own_count`, in `tests/system/test_current_results.py`.
