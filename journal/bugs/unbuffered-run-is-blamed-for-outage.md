# An unbuffered run was blamed if its job's time ran out in an outage

**How it showed.** By reading, and then in the simulation. An unbuffered solver stands still while the ranks take no values, but the launcher was not
told that it waited. If its job reached its time limit then, that counted against the run.

**Found by.** Someone reading the code. Who it was is not recorded.

**Cause.** Only attempts that were waiting to attach, or were sealed, had `kept_waiting`.

**Fix.** So has an unbuffered one, once the servers have been out of order for 5 s.

**Test.** `KeptWaiting.UnbufferedAttemptIsWhileNothingCanBeCommitted`.
