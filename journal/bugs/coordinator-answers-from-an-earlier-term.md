# A coordinator answered from what it knew in an earlier term

**Found by:** a model-run test of the core under faults.

**How it showed.** A host served its old disk for a moment, and then caught up. From then on, its status, lists and exports left out failed and counted runs. And a coordinator that led again gave the units and mesh from before an edit.

**Cause.** The HTTP service kept what it had worked out from the ledger for the life of the process.

**Fix.** It drops that with each new term. A coordinator that serves reads the ledger before it describes the study.

**Tests:** `test_a_host_that_has_served_its_old_disk_lists_the_right_runs_once_it_has_caught_up` and `test_a_coordinator_that_leads_again_describes_the_study_as_it_was_last_edited`, in `tests/reported/test_recovered_hosts.py`.
