# After a drain of its host, `quorra run` had its solvers killed every 2 s

**How it showed.** The host on which `quorra run` ran was drained, and left on. No run that took more than 2 s counted again, and the status waited for nothing.

**Found by.** A tester of the operator's tools.

**Cause.** The launcher restarted its host's retired supervisor, as every node does. That stopped all the host's nodes, the launcher too, which ended its jobs.
`quorra run` restarted the launcher, and so on. In a directory of its own, nobody kept the list of coordinators up to date either.

**Fix.** A retired supervisor leaves the launcher alone, and is not restarted by it. If no other host uses the directory, `quorra run` asks the hosts for
the roster itself, and keeps that list. The drain warns of it on any host.

**Cost.** Such a `quorra run` calls every host once a second.

**Test.** `test_a_run_goes_on_after_its_host_has_been_drained`, in `tests/audit/test_resuming.py`.
