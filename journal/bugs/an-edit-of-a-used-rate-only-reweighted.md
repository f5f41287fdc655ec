# An edit of a rate that the solver had used only reweighted the maps

**How it showed.** A solver read its rate from the design table, and sent it. After an edit of that column, `quorra reweight` gave the runs the new weights, while they kept their old values.

**Found by.** A model's test of 0.6.0.

**Cause.** Attempts get the whole table, and its columns of weights may be edited. Nothing shows which columns a solver reads.

**Fix.** `reweight`, `run` and `up` refuse that edit once launched runs have counted, if the command, a variable or a script names the table. `--same-model` lifts the refusal, and costs no checkpoint, since the column is still no part of the model's digest.
A solver that only gets its parameters as placeholders is never asked about.

**Test.** `test_an_edit_of_a_rate_that_a_launched_solver_may_have_used_is_refused`, in `tests/system/test_hazard_maps.py`.
