# A node whose lock had a bad sector was never restarted

**How it showed.** A sector went bad in a running rank's lock file. When the rank was killed, its supervisor did not start it again, and logged nothing.

**Found by.** A tester of the promises.

**Cause.** A lock that cannot be read counts as held. Only [a new process](bad-sector-in-lock-stops-start.md) discards a damaged one, and none was started.

**Fix.** The supervisor starts the node if damage is the only sign of a holder. The new process discards the file, and waits for any unseen holder, as at a start.

**Cost.** That restart takes 3 s longer, and the rank has no keepsake.

**Test.** `test_a_node_whose_lock_has_a_bad_sector_is_restarted`.
