# `quorra up` on a host that had missed the stop let nobody boot

**How it showed.** The other hosts' boot lines went on saying that the study had been stopped.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** That host's roster still said "up", and an unchanged item was not posted again. So the stop stayed the newer
order.

**Fix.** An order to start or stop always gets a new version. At first it did not if that host had booted since, and so was running.

**Cost.** None.

**Test.** `test_up_on_a_host_that_missed_the_stop_lets_the_others_boot`, and the next.

**With other ports.** The boot lines said the same if a stopped study was started with another `--base-port`, since `quorra boot` called only the addresses in its own roster.
But the running host calls the others, and all within 8 s while most are silent. So before it believes a stop, `quorra boot` now listens at its last address, for a second for each host and three more.
Refusing the new ports would have stranded whoever has lost the old ones, and listening on both would have kept a port that its user wanted free.
It costs a boot line of a stopped study that long, and 11 s at most, if hosts have their own directories. At first it called only one a second, so among over 20 hosts a boot could miss its call: see `test_a_start_calls_many_hosts_in_the_time_for_which_a_boot_listens`.
The test is `test_the_others_boot_after_the_first_host_has_been_given_other_ports`.
