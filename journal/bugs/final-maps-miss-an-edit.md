# The final maps miss an edit

**How it showed.** A withdrawal was confirmed while `quorra run` wrote `maps.nc`, and the file kept that run. Units and an origin that another host had corrected during the study were missing too.

**Found by.** A model-run audit, and a model-run tester who followed up its leads.

**Cause.** The export went by the study as the command had started it, unless the weights differed when it began.

**Mend.** It always goes by the ledger's definition, and begins again after an edit. `quorra reweight` writes any `maps.nc` again. See [one identity](../current-maps.md#one-identity).

`quorra up` writes it again too, if an edit on any host has changed its numbers, units or times. That costs each `up` a check of the file's seal.

With `--no-wait`, or on another host, no command was there to do so. Now a supervisor that learns of a revision starts a process that does. The untrue files are first renamed, so a stop or a full disk leaves no wrong `maps.nc`.
They are not deleted, in case the ranks' data is lost next. An `up --no-wait` whose servers are ready anyway does it all itself.
It costs an edited study one more check of the seal at each start. A host that is off keeps its file until it starts, since nothing can reach it. `quorra.open` never trusts it.
See `test_saved_maps_follow_an_edit_that_no_command_waits_for`.

**Test.** `test_a_withdrawal_while_the_maps_are_written_is_in_them`, in `tests/system/test_current_results.py`, and `test_the_final_maps_have_a_correction_that_another_host_made`, in `tests/reported/test_edits_across_hosts.py`.
