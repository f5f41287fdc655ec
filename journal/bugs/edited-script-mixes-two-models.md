# An edited script, input or table mixes two models

**How it showed.** After an edit of the solver or of a file in `links`, one map held 101, 102, 206 and 208. So it did for templates named `*.out` or `*.toml`. Sorting the table in mid-study gave runs each other's events.

**Found by.** Model-run tests of the launcher, and of a newcomer's use.

**Cause.** Only the command and some templates had digests, and the table was copied afresh for each attempt.

**Mend.** [The model](../one-model.md#scripts-programs-and-other-inputs) covers scripts, programs and inputs. An attempt's table always has its recorded row.

**Test.** `TheModelHasAllThatTheRunsMayUseAndNoneOfTheUsersOtherWork`, and each report's own in `tests/reported/test_launcher.py` and `test_flood_study.py`.
