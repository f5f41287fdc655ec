# An edit that a host confirmed on its old disk was dropped in silence

**Found by:** a model-run test of the core under faults.

**How it showed.** A host went back to when it was alone, was cut off, and confirmed the withdrawal of a run. When the link returned, the run was back in the maps.

**Cause.** Such a host's history was dropped unless it had counted a run.

**Fix.** An edit weighs as much as a run does. The study then names the two histories, and waits for a choice. So does a cancellation, a retry, a pause or any other change of a setting.

**Cost.** A snapshot of the ledger does not say when the last of those was made, so it counts as one. A host that starts twice on its old disk, with a long ledger, may ask for a choice that it need not.

**Test:** `test_a_withdrawal_that_a_host_confirmed_on_its_old_disk_is_not_dropped_in_silence`, in `tests/reported/test_recovered_hosts.py`, and `LedgerTest.AUsersOrderKeepsItsHistoryFromBeingDroppedAsARunDoes`.
