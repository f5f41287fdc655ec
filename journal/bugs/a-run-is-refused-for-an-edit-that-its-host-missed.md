# `quorra run` was refused for an edit that its host had missed

**How it showed.** One host made an edit, and stopped the study at once. On another, `quorra run` with an untouched file waited for the hosts to boot, was refused, and stopped them all.

**Found by.** A model-run test of hosts with their own directories.

**Cause.** Without a leader, the file was merged with the directory's old cache. The ledger then took the result for a stale edit.

**Fix.** Once the servers are ready, a file that changes no key takes on the ledger's definition. That comes before the check of the model, since the edit may have changed the command.

**Cost.** One more request at a start.

**Test.** `test_a_run_goes_by_an_edit_that_its_stopped_host_has_missed`.
