# Tests passed if a command failed

**Found by:** a model's reading of the tests.

**How it showed.** Twenty tests returned early, and passed, if a command was refused or a study never served. Many took any failure for a refusal, even a crash.

**Cause.** Each was written before its bug was mended, and allowed for either mend. Nobody then chose.

**Fix.** We logged which returns were taken, and each test now asserts that outcome, with the exit code and the message of a refusal. Eight of their 32 cases had been returning early. One of those had tested nothing since a change of the command began to be refused: that the stated error holds after failed runs are retried. It now gives `--same-model`, and passes.

The simulation's `known_issue` skipped on any violation, and passed once its bug was mended. It now demands the violation that it names.

The reproductions in `tests/reported` still allow either mend in places.

**Tests:** in `test_recorded_parameters.py`, `test_error_bounds.py` and eight other files.
