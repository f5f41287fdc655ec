# Tests passed if a command failed

**Found by:** a model's reading of the tests.

**How it showed.** Twenty tests returned early, and passed, if a command was refused or a study never served. Many took any failure for a refusal, even a crash.

**Cause.** Each was written before its bug was mended, and allowed for either mend. Nobody then chose.

**Fix.** We logged which returns were taken, and each test now asserts that outcome, with the exit code and the message of a refusal. Eight of their 32 cases had been returning early. One of those had tested nothing since a change of the command began to be refused: that the stated error holds after failed runs are retried. It now gives `--same-model`, and passes.

The simulation's `known_issue` skipped on any violation, and passed once its bug was mended. It now demands the violation that it names.

We then traced 71 more cases, mostly of `tests/reported` and `tests/audit`, and gave most their one outcome. Two outcomes remain where a race decides, or the bug is open. The test of a generous `handoff_disk` looked for that word in the output, which names a folder that is called after the test.

`scripts/test` said "All checks passed" whatever was skipped, and the campaign dropped its upgrades in silence. Both now say what did not run, and why.

**Tests:** in `test_recorded_parameters.py`, `test_error_bounds.py` and eight other files.
