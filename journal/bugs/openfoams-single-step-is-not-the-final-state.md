# OpenFOAM's single step was sent in the middle of the run

**How it showed.** One field had the most steps, all before 0.2 s, in a run of 0.4 s. A field with one step and no times
was sent at 0.2 s, and nothing showed that.

**Found by.** A tester of the solver's side.

**Cause.** Steps without times were spread over the field with the most steps, whenever that ended.

**Fix.** They are spread over a field that ends last, or over the list in `controlDict`.

**Cost.** A field whose steps divide those of no such field must be given times.

**Test.** `test_a_single_step_is_the_final_state_though_an_early_field_has_more`, in
`tests/system/test_openfoam_mistakes.py`.
