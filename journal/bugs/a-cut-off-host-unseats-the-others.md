# A host that is cut off unseats the others

**How it shows.** One of four server hosts loses its link to the other three, while the solvers' hosts still reach all four. After 30 s the sound hosts' coordinators and etcd members
are stopped and started again and again, and acknowledgments stop for 8 to 20 s at a time. The other way round, no spare took over if the solvers' hosts were off.

**Found by.** A model's test of 0.6.0.

**Cause.** A supervisor may mark others as silent if it hears a majority. That counted hosts without servers, which answer both sides.

**Fix.** The majority is of the voters' hosts, so only the side that can go on may mark. The leader puts the voters' names in the roster. Counting the hosts with ranks would not do:
three hosts that return after the study has gone on without them would outnumber the two that have the data.

**What failed.** At first the same majority was needed to drain a lent host that had died. One of two server hosts, each with its own directory, then never drained its lent partner, and no run counted
until somebody did. A model's test found that 0.6.0 went on after a minute. Lent hosts drain no others, so if only they are silent, and the voters' hosts are evenly split, the other hosts now break the tie.

**Cost.** One roster item, which changes only with the voters.

**Test.** `test_a_host_that_only_solvers_hosts_reach_unseats_nobody`, `test_one_of_two_server_hosts_drains_its_dead_lender` and `RosterTest.OnlyHostsWithVotesMakeAMajority`. The return of three hosts has not been played on real processes.
