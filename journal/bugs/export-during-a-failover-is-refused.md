# An export during a failover was refused as "in use"

**How it showed.** One export in a storm of faults ended with "in use by another `quorra run`".

**Found by.** The audit.

**Cause.** A command that reads the study asks once for a leader. If none answers, it takes the study for stopped and tries to start it, which is refused while another command has the servers.
Our first guess was a probe that held the lock for an instant. But holding the coordinators down under a `quorra run` gives that message without one.

**Fix.** After that refusal, `export`, `view`, `runs` and `reweight` ask again for a minute. They go on when a leader answers, or start the study themselves if the other command has ended.

**Cost.** If no leader returns, the error comes a minute later.

**Test.** `test_an_export_waits_for_the_runs_coordinators_to_return`.
