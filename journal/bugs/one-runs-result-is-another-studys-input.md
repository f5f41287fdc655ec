# One run's result is an input to another study

**How it showed.** A script wrote `case/deck` unless it was there. After a study of one run, an unrelated study in the same project was given that run's deck, and counted 0, 0 for 0, 1.

**Cause.** Another study's result was copied like any file in a named folder, because a spin-up's result looks the same and must be given.

**Mend.** Only the user can tell the two apart. Such a result is now a dead end, even in a named folder or a template, unless `links` names that very file, or a folder that the other study made. A run that tries it stops the study, which prints the line to add.

**Test.** `test_nor_one_that_a_single_run_wrote` and `test_a_spin_ups_result_costs_one_line`, in `tests/system/test_private_copies.py`.
