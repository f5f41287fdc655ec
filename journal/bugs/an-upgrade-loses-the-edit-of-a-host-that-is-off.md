# An upgrade lost the last edit, if its hosts were off

**How it showed.** A study of 0.4.0 was started on hosts that had missed its last edit. When the host that had it came back, the edit was erased there too.

**Found by.** It was a stated limit of [the definition in the ledger](../definition-in-the-ledger.md).

**Cause.** The first start gave the ledger the newest definition in reach, and at once told every host to drop the roster's.

**Fix.** The roster keeps its definition, and notes which version the ledger was given. A supervisor that finds a later version proposes it as an ordinary edit, unless the study has been edited since.
Waiting for every host was not tried, since one may be gone for good.

**Cost.** The roster holds the old table until the study's next edit. Until the late host is back, the study goes by the earlier definition, and the ledger refuses the edit if runs have counted meanwhile that contradict it.

**Test.** `test_a_stored_studys_last_edit_counts_though_its_only_host_is_off_at_the_upgrade`.
