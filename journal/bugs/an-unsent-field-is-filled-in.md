# A field that was never sent is filled in

**How it showed.** `controlDict` lacked one of the study's fields, which had `after_end = 0`, fewer steps and no times. Every run counted, with a speed of 0 everywhere. No release had this.

**Found by.** A model-run test of the connectors.

**Cause.** [A short run may end before a field's first step](a-run-cannot-end-before-a-fields-first-step.md). The check that it had done so was skipped after `quorra_declare_ended`.

**Fix.** An unsent field is filled in only if another, with which it can be compared, ended before its first step. And the function object compares `fields` with the study's when it attaches.

**Cost.** None measured.

**Test.** `test_an_unsent_field_is_filled_in_only_if_the_run_ended_before_it`, in `tests/system/test_any_length.py`, and `test_controls_that_lack_one_of_the_studys_fields_stop_the_solver`, in `test_openfoam.py`.
