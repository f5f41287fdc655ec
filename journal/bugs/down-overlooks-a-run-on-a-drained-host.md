# `quorra down` overlooked a run on a drained host

**How it showed.** Hosts had their own directories, and the one with `quorra run` was drained. `quorra down` on another said that the study was stopped, while that command and its solvers went on waiting.

**Found by.** A tester of the mend that lets such a run go on.

**Cause.** A stop tells and surveys only the hosts that have a supervisor.

**Fix.** As for any host that cannot be told, `quorra down` exits with 1, and says where to give it too.

**Cost.** It says so once even if that machine has been switched off.

**Test.** `test_down_owns_up_to_a_run_on_a_drained_host`, in `tests/audit/test_resuming.py`.

A tester of this mend found that it also said so after the run had finished, since no supervisor was there to pass that on. The command now tells the other hosts itself as it ends.
The test is `test_a_run_goes_on_after_its_host_has_been_drained`.
