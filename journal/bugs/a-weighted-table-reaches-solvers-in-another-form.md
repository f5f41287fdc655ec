# A table with weights reached solvers in another form

**How it showed.** `design.table` held the rates, and was saved with semicolons, or with pandas' index. A script that looked up its inflow there got 0, or the next column, and its run counted. No release had this.

**Found by.** A model-run test of the fix that [took the rates out of attempts' tables](weights-pass-for-inputs.md).

**Cause.** That copy was made from the recorded text, which has commas and no index.

**Fix.** It has the user's own bytes, [rates included](a-stream-stops-at-a-column-of-weights.md).

**Test.** `test_a_launched_solver_finds_its_inputs_where_they_were_saved`.
