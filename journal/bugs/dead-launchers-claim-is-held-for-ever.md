# A dead launcher's claim held the study for ever

**How it showed.** A script claimed a run and died. `quorra run` counted all the others, and then showed "1 running".

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The leader times only attempts that have attached, and each launcher only its own.

**Fix.** Once it has nothing else to wait for, the launcher names the claim's owner. After `step_timeout` it takes the
run over, at no cost in attempts.

**Test.** `test_a_dead_launchers_claim_does_not_hold_the_study_for_ever`, in `tests/system/test_launcher_endings.py`.
The unit test `LeavesAnotherLaunchersAttemptsAloneButWaitsForThem` required the endless wait. It now requires that a claim
is left alone for `step_timeout`, and an attempt that has attached for good.
