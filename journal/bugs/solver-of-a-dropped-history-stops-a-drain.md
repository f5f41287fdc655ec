# A solver of a dropped history made a later drain stop the study

**Found by:** a model-run test of the core under faults.

**How it showed.** A solver attached to a host that was serving its old disk. The study caught up, and the solver died. When a drain later left one host, the study stopped, and advised a restore.

**Cause.** The leader remembered the solver's word for its whole term. It rightly ignored that while the voters spanned hosts, but acted on it once they did not.

**Fix.** A solver's word is judged once, when it is heard, against the ledger as that is then.

**Test:** `test_a_solver_of_a_history_that_was_dropped_does_not_stop_a_later_drain`, in `tests/reported/test_recovered_hosts.py`.
