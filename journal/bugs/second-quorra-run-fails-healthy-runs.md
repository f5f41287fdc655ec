# A second `quorra run` on another host made healthy runs fail

**How it showed.** The hosts had directories of their own, and the servers were up. Both launchers started every
attempt, and one solver's exit ended the other's.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The second command could not see the first one's lock, and knew of it only if it had started the servers too.

**Fix.** `quorra run` names itself in the roster, and its host's supervisor withdraws that when it has ended. A second
is refused while that host answers. If the hosts could not hear each other, the earlier command stops once it learns of
the later.

**Test.** `test_a_second_quorra_run_on_another_host_fails_no_run`.
