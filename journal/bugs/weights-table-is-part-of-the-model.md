# A table of weights is part of the model

**How it showed.** After `quorra reweight`, a start was refused, because `weights.table` lay in a template.

**Found by.** A model-run test of the clients.

**Cause.** Only `design.table` was left out of the digest.

**Mend.** Both are.

**Test.** `test_reweighting_from_a_table_in_a_template_changes_no_model`.
