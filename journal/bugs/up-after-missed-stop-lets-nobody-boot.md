# `quorra up` on a host that had missed the stop let nobody boot

**How it showed.** The other hosts' boot lines went on saying that the study had been stopped.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** That host's roster still said "up", and an unchanged item was not posted again. So the stop stayed the newer
order.

**Fix.** An order to start or stop always gets a new version. At first it did not if that host had booted since, and so was running.

**Cost.** None.

**Test.** `test_up_on_a_host_that_missed_the_stop_lets_the_others_boot`, and the next.

**Still open.** The boot lines say the same, and exit with 0, if a stopped study is started with another `--base-port`. `quorra boot` calls only the addresses in its own roster,
and nothing listens on a stopped host to be told the new ones. With a new invitation it finds them.
`test_the_others_boot_after_the_first_host_has_been_given_other_ports`, in `tests/audit/test_known_issues.py`, is expected to fail.
