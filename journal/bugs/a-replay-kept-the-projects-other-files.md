# A replay's folder had copies of the project's other files

**How it showed.** The folder held an old trial's outputs, as if the run had written them, and even an invitation with the study's secret.

**Found by.** A model's test of 0.6.0.

**Cause.** When a run finishes, small unlisted files beside the study file become real copies, so that the solver can add to them. Only a counted run's
collection removed those again, and a replay never counts.

**Fix.** Every ended attempt loses the ones that it has not written. A replay keeps the inputs that it was given, and what it wrote.

**Test.** `test_a_replay_keeps_its_own_copies_of_what_it_was_given_and_nothing_else`, in `tests/system/test_replay.py`.
