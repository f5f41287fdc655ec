# A command on a host that could not hear the others stopped them all

**How it showed.** A host rebooted, and `quorra up` gave up there before its network was back. `boot` then said that the study had
been stopped. On a host that had gone back to when it was alone, even `export` stopped every other host.

**Found by.** A tester who tried to break [the mend for such hosts](host-that-was-alone-serves-before-it-listens.md).

**Cause.** A command that had heard nobody took the study for its own, and ordered it down at its end.

**Fix.** A study that was left up, and has hosts with other directories, counts as up for every command. One that fails puts back
another host's `quorra run`. One that has learnt of hosts which are older than itself stops only its own. A tester showed that a
joiner with a slow clock passed for such a host, so a node's spec is now never older than the start that it follows.

**Cost.** On such hosts, `quorra run` leaves the servers up if `quorra up` had started them and a power cut had ended them.

**Test.** The two tests `test_a_start_that_fails_on_a_host_that_is_cut_off_…`, and
`test_a_host_that_goes_back_to_when_it_was_alone_does_not_stop_the_study`; and `test_run_stops_a_host_that_joined_with_a_slow_clock`.
