# A `quorra boot` that only listened was taken for a running host

**How it showed.** `quorra restore` said that a stopped study was running on another host. A moment later the same command worked.

**Cause.** On a stopped study, `quorra boot` listens for some seconds at its supervisor's address, in case a host calls to say that the study has been resumed.
It answered every caller as a supervisor would, so any command that asked which hosts were running counted that one.

**Fix.** A command that only asks now gets an answer without digests, which means that the host is not running. Supervisors, which bring the news, are answered as before.

**Test.** `test_a_host_that_only_listens_for_a_start_does_not_hinder_a_restore`, in `tests/reported/test_resuming_apart.py`.
