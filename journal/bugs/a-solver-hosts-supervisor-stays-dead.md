# The supervisor of a host without servers stayed dead

**How it showed.** Once it was killed, that host's solvers no longer learnt where the coordinators were.

**Found by.** A model-run test of faults that pass.

**Cause.** A supervisor is restarted by its host's other nodes, and this host has none.

**Fix.** A supervisor with nothing to run keeps a keeper, which starts another when its parent has gone. Whoever stops the supervisor stops the keeper too.

**Cost.** One idle process on each such host.

**Test.** `test_the_supervisor_of_a_host_that_only_runs_solvers_is_restarted`.
