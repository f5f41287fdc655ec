# An edit of `[time]` mixed two times in one map

**How it showed.** A study of OpenFOAM runs was extended after its times had been doubled. One map then had the old runs
at 0.1 s and the new ones at 0.2 s.

**Found by.** A tester of the solver's side.

**Cause.** The times may be edited, since for most solvers they are only labels. But the function object chooses its
steps by them, and nothing recorded what the counted runs had chosen.

**Fix.** It declares each field's times with the new call `quorra_declare_times`. The ledger compares their fingerprint
with that of the other runs, as it does for a place. So labels may still be changed, a study without times may be given
its true ones and go on, and a changed `writeInterval` is caught too. A note in the study's directory would have reached
only the hosts that share it. The tolerance is a thousandth of the shortest step, counting the first from 0.

**Cost.** About 170 bytes in the ledger for each field of each run. A run with other times is refused only at its end.

**Test.** `test_an_edit_of_the_times_does_not_mix_two_times_in_a_map`, in `tests/system/test_openfoam_mistakes.py`, and
`test_runs_that_declare_another_early_time_are_not_mixed`.
