# `quorra down` on another host left solvers running

**How it showed.** `quorra run` and its launcher were killed. `quorra down` on another host said that the study was stopped, and the solvers went on.

**Found by.** A tester who checked the promises.

**Cause.** Only the machine on which the command was given looked for jobs.

**Fix.** The order to stop says whether jobs are to end, and each supervisor then ends those on its own host.
If the killed `quorra run` had started the study, its host has no process left that could be told. Ending the jobs sooner would keep the next
launcher from adopting them, so the stop only names that host.

**Cost.** The roster's mode has one more member.

**Test.** `test_a_stop_on_another_host_ends_the_solvers_of_a_killed_launcher`, in `tests/audit/test_resuming.py`.
