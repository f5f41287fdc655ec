# `quorra down` on another host left solvers running

**How it showed.** `quorra run` and its launcher were killed. `quorra down` on another host said that the study was stopped, and the solvers went on.

**Found by.** A tester who checked the promises.

**Cause.** Only the machine on which the command was given looked for jobs.

**Fix.** The order to stop says whether jobs are to end, and each supervisor then ends those on its own host.
If the killed `quorra run` had started the study, its host has no process left that could be told. Ending the jobs sooner would keep the next
launcher from adopting them, so the stop names that machine and exits with 1.

At first it only warned, said that the study was stopped, and removed `launcher/may-have-jobs`, so that not even a stop on the right machine ended them.
It did not warn if the study had the default host, and it left the jobs of a study with a single host even if a server ran there. That file
now names the launcher's machine, unless Slurm or the end of a batch job will see to the jobs, and a stop elsewhere leaves it.

**Cost.** The roster's mode has one more member. If that machine is gone for good, each stop exits with 1 until the study has been started elsewhere.

**Test.** `test_a_stop_on_another_host_ends_the_solvers_of_a_killed_launcher` and the next, in `tests/audit/test_resuming.py`.
