# A fault of the solver's disk costs an attempt

**Open.** [An audit](../audit.md) found that a damaged spill, or a `save` that meets an I/O error, counts against `max_attempts`. Nothing wrong is counted, and the run is tried again.

A solver can give up an attempt as its own fault, or as nobody's. The second has no limit, so on a disk that stays broken the study would never end.
The ledger has a limited excuse, `doubtful`. The mend is to let `wire::Abandon` ask for that, which needs a new protocol.
Limiting every excuse that a solver asks for would instead charge unbuffered runs for the servers' faults.

The test is `test_a_save_that_meets_a_disk_fault_costs_no_attempt`, in `tests/system/test_continued_runs.py`.
