# An export on another host passed for a `quorra run`

**How it showed.** `quorra export` had started one host of a stopped study, and waited for the others. On one of those, `quorra run` was refused as "in use by another `quorra run`".

**Found by.** A model-run test of hosts with their own directories.

**Cause.** The check did not ask whether the command that had the servers was only reading.

**Fix.** A start takes the servers over from a reader with another directory. The reader goes on with them, and no longer stops them. Waiting for it was not chosen, since it may be waiting for this host.

**Cost.** The reader loses its servers if the run ends first, as one does that began during the run.

**Test.** `test_an_export_elsewhere_neither_keeps_a_run_out_nor_stops_it`.
