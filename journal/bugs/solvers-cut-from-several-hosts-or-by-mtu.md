# Solvers that lost full packets, or two hosts, stalled every run

**How it showed.** With a wrong MTU between the solvers and a host, no run was acknowledged and the status showed nothing wrong. With two hosts out of
the solvers' reach, the status named them, and the study waited although a third could have served.

**Found by.** Not recorded.

**Cause.** A link's opening and the rank's heartbeats are short, so they got through. And only one host was ever shed, lest a solver with a bad network
drive the shards before it.

**Fix.** A sender opens each link with a jumbo frame's worth of filler. It also tells the leader which ranks do answer, and calls others if none of its own
does. Several hosts are shed if a sender that complains reaches another.

**Cost.** 9 kB for each link, and a member each in `OpenStream` and `GetRoutes`. A host that stays out of reach is tried ever more seldom, no longer every
640 s, because each trial ends the unbuffered attempts. So it may stay shed for as long again as the cut has lasted, or until the next leader.

**Test.** `test_runs_count_when_full_packets_from_solvers_reach_only_one_host` in `tests/audit/test_partial_cuts.py`, and
`OutOfReach.RunsGoRoundSeveralHostsIfSolversReachAnother`.
