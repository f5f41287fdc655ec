# A leader that the launcher could not reach led for ever

**How it showed.** The leader's HTTP port was shut by a firewall, or it had no descriptors left to accept calls. On three healthy hosts no
run was launched and no map was shown. The status waited for "the leader to answer or be replaced", and nothing replaced it.

**Found by.** A tester of the core.

**Cause.** Only ranks and solvers could depose a leader, and they call it on its other port. The same held for a leader that was cut off from
the launcher's host altogether while no solver was running.

**Fix.** A command or launcher that cannot reach the leader, and that a standby has turned away for 5 s, complains to that standby, which takes over after 5 s more.
A standby does not act on its own failures to pass requests on, since the fault may be its own. Nor does it act on a viewer's word alone.

**Cost.** `GET /v1/leader` has a parameter. Two launchers that reach different coordinators could depose them in turn, so the
standby's 5 s double each time, up to 11 minutes.

**Test.** `test_a_leader_that_the_launcher_cannot_reach_is_replaced` and `Leadership.ClientsThatReachOnlyStandbysChangeTheLeaderEverLessOften`.

**Readers.** At first Python and the live page never complained, so while they were the only clients the leader stayed, and they got no maps. They now say which leader they have `missed`.
That counts only if the standby has itself just failed to connect to that leader. So a viewer's token may say it, and a reader behind a tunnel, who never reaches the leader, deposes none.
The tests are `test_a_leader_that_a_python_reader_cannot_reach_is_replaced` and `test_a_viewer_has_the_leader_replaced_only_if_its_standby_cannot_reach_it_either`.
