# A planted bug needed a rare seed

**Found by:** a run of the suite on a loaded machine, where "trusting an old disk's ledger" passed its limit of 300 s.

**Cause.** The test tried seeds until one showed a stale answer. Few do: in 200 s of seeds, only seed 41 did. Every change to the protocol changes which. `--hosts` found two, `--edits` three and `--restless` one, so none of those is a cure.

**Fix.** The same bug is planted, but a scenario brings on its faults. The same checker must report the same broken promise, "never stale". That takes 20 ms.

That change also deleted the two planted bugs above it in the list, which a model-run review noticed. They are back, and seeds catch both.

**Test:** `test_the_tests_of_a_rule_catch`, in `tests/sim/test_planted_bugs.py`.
