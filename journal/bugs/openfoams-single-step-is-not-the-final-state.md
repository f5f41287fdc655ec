# OpenFOAM's single step was sent in the middle of the run

**How it showed.** One field had the most steps, all before 0.2 s, in a run of 0.4 s. A field with one step and no times
was sent at 0.2 s, and nothing showed that.

**Found by.** A tester of the solver's side. One of the clients then found that the first mend ignored the study's own steps, if no field had them.

**Cause.** Steps without times were spread over the field with the most steps, whenever that ended.

**Fix.** They are spread over a field that ends last, or up to the study's own end if that is later, or over the list in `controlDict`.

**Cost.** A field whose steps divide those of no such field must be given times. The library has `quorra_study_end`, and `definition` the study's own steps.

**Test.** `test_a_single_step_is_the_final_state_though_an_early_field_has_more` and the next, in
`tests/system/test_openfoam_mistakes.py`.
