# Another study is given a run's deck, and no run the user's new input

**How it showed.** A script wrote `case/deck` unless it was there. One run's was collected, and all the runs of a study with another name, file and command counted with it. And once a run had made `case/events`, later runs did not get the files that the user put there.

**Found by.** A model-run test of ordinary use.

**Cause.** Results were withheld only from related studies, so that a study can read a spin-up's. And a study's own folders were withheld whatever they held.

**Mend.** If a second run has other bytes for a result's name, the list says so, and no study is given that file. A folder is withheld only while it holds nothing but results, whichever study made it.

**Test.** In `tests/system/test_private_copies.py`: `test_another_study_is_not_given_a_file_that_each_run_writes` and `test_a_new_input_in_a_folder_that_a_run_made_is_given`.

**Cost and limits.** A file that only one run wrote still reaches an unrelated study, as it does by hand; the first test has an expected failure for that. Its list and its use are the same as a spin-up's optional restart file, so to withhold it would make that study wrong instead. Collected folders are listed again, about 50 in a second, so among 3,000 a new input may go unseen for a minute while the launcher runs.
