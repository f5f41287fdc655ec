# A host that solvers could not reach stalled every run

**How it showed.** The solvers lost their route to one host, which the other servers still reached. No run was acknowledged, and
the status showed nothing wrong. It was as silent when two ranks that needed each other had no link.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** Such a rank was shed only after runs had been handed off round it. None can be if the host has most of the ranks, if
there are no more hosts than replicas, or if the runs are unbuffered.

**Fix.** A sender that asks for routes says which primaries do not answer. If that goes on while nothing is committed, and they are
all on one host, they are shed. Where their copies are needed they stay as backups, so no rule for a commit changes. While runs wait,
the status names the ranks that solvers, or other ranks, cannot reach. An unbuffered attempt is not blamed for that time.

**Cost.** `GetRoutes` gains two members. A shed rank is tried again after 10 s, and then twice as long each time, up to 640 s. Each
trial holds up runs for some seconds while the route is still missing.

**Test.** `test_runs_count_when_solvers_cannot_reach_one_host` in
[test_partial_cuts.py](../../tests/audit/test_partial_cuts.py), and `OutOfReach.*` in
[partial_cuts_test.cpp](../../tests/sim/scenarios/partial_cuts_test.cpp).
