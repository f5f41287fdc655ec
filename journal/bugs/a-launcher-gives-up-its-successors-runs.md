# A launcher that returns from a cut gives up its successor's runs

**How it showed.** A second `quorra run` started three long runs while the first one's host was cut off. When that returned, all three were fenced.

**Found by.** A model-run audit of the whole cluster under faults.

**Cause.** Both launchers had one name, so each took the other's attempts for its own.

**Fix.** The name has a term, which is the version of the roster's item for the launcher. A launcher minds only attempts of its own term or an earlier one, and once displaced it leaves Slurm's jobs to its successor. The host's name would not do, since it does not say which came first.

**Test.** `ALauncherGivesUpItsPredecessorsAttemptsButNeverItsSuccessors`, and one in `tests/reported/test_separate_hosts.py`.
