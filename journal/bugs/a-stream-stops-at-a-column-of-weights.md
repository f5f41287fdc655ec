# A C++ solver stopped reading at a column of weights

**How it showed.** A launched solver read its row of `design.table` with `>>`. Its inflow, which came after the rate, stayed 0, and the run counted. No release had this.

**Found by.** A model-run review of the fix that hid rates from solvers.

**Cause.** An attempt's copy of the table had `-NaN` for each weight, which a stream cannot read.

**Fix.** An attempt gets the table as it was saved.

**Cost.** A launched solver can again use a rate whose edit then passes for reweighting. [No design has both](../weights.md#a-solver-that-opens-the-table), and this one is right for all who follow the guide.

**Test.** `test_a_stream_reads_past_a_column_of_weights`. `test_an_edit_of_a_rate_that_a_solver_started_by_hand_has_used_is_refused` shows what is still open.
