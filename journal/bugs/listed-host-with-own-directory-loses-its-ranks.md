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

Three cases stayed open, since traces cannot tell them apart. A host with its own directory and a `--data-dir` could be listed, and was then shown as down. So could one that had taken a rank by `--replace`,
whose old folder was still here. And a host that did share the directory was refused, if its ranks had left no trace in sight.

**The final mend** records the fact, and deletes the inference. A command that gives a host a directory leaves a randomly named mark there, and names it in the roster's item `HOST.directory`. A host uses this directory if
that mark is here. When it joins from another, the newer item reaches everybody. One id for each directory would have done too, but two hosts might race to create it, and a restore that gathers several directories would have several.
Hosts of a stored study go by their old mark or lock until they are next configured. The three cases are tests in `tests/audit/test_resuming.py`.

A tester who had not written it had a host rejoin on an empty disk, and then boot on its first one while cut off. The item went on naming the second disk's mark, so the host's own directory no longer counted as its own:
`quorra restore` there checked no data, started nothing and wrote no invitation. A supervisor that hears of such a record now replaces it.
