# `--hosts` took ranks away from hosts that have their own directories

**How it showed.** A stopped study with 1, 4 and 4 ranks on three hosts, each with its own directory, was started with `--hosts`. Two ranks moved to the first host, empty and
for good, and two shards had no copy. Afterwards that host showed the others' nodes as down, and borrowed their ranks, empty, at each start.

**Found by.** A tester of the operator's tools.

**Cause.** Every listed host was put on record as using this directory, and nothing ever took that back. So it was, too, with a host that had been listed by mistake at
the first start, or drained, and then joined with an invitation.

**Fix.** A listed host that the study knows with another directory is refused, unless it shows that it sees this one. A start, and each supervisor, take back the record
of a host whose ranks have started but have left no lock, log or folder here.

**Cost.** Each supervisor looks for one file of each host when a rank first starts. A host without ranks keeps a false record, and may be shown as down.

**Test.** `test_hosts_with_their_own_directories_cannot_be_listed_and_keep_their_ranks`, in `tests/audit/test_resuming.py`.

A tester of this mend found two faults in it. A host that saw this directory, but kept its ranks in its own, could still be listed: it is now refused. And once `logs/` and `locks/`
had been removed, every host with a `--data-dir` lost its record, so that the study could not be exported: a rank's folder now counts wherever it is. The tests are the next two.

**Still open.** A host that has its own directory and sees this one can still be listed, if all its ranks have a `--data-dir`. They find their data, but leave locks and logs here, so the false record is never taken back.
Once the host boots from its own directory again, the status here shows its nodes as down. To refuse it would also refuse a host that does share this directory, but whose record has been lost.
`test_a_host_with_its_own_directory_and_a_data_dir_is_seen_to_run_after_it_was_listed`, in `tests/audit/test_known_issues.py`, is expected to fail.

Traces mislead in two more ways, which the next two tests there show. A rank that went by `--replace` to a host with its own directory has left its old log and folder here. So that host can be listed,
and the rank starts on the stale folder. No run is lost: a boot from the host's own directory brings back the current one. And a host that does share this directory is refused if its ranks have left no trace in sight, as when
`logs/` and `locks/` are gone, and `nodes/` is a link to local disks. That false refusal came with this mend, which we kept, since the old bug left shards without a copy.
