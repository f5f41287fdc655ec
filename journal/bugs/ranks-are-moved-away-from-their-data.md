# Ranks were moved to hosts that could not see their data

**How it showed.** A study with a local `--data-dir` was tried on loopback, and resumed with `--hosts`. Its ranks
started empty on the other hosts, and it could not serve. In the other direction, a new study's rank stayed for good on
a host whose name was misspelt.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The folder was looked for on the commanding machine, and the rank was sent to another.

**Fix.** The start makes a folder beside the data, and asks each host to leave a file in it. A rank moves only to a host
whose file arrives. That the path exists there would prove nothing, as it may hold an old copy. Until the study has
begun, ranks move freely.

**Cost.** One more call of the remote shell for each host, all at once, and only if such a rank is to move or be
replaced.

**Test.** `test_a_rank_is_not_moved_to_a_host_that_cannot_see_its_data`, `test_hosts_that_are_listed_get_their_share`
and `test_a_misspelt_host_can_be_corrected` in [test_resuming.py](../../tests/audit/test_resuming.py).
