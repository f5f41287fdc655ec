# A fault of the solver's disk cost an attempt

**Found by.** [An audit](../audit.md).

**How it showed.** A damaged spill, or a `save` that met an I/O error, counted against `max_attempts`.

**Cause.** A solver could give up an attempt only as its own fault, or as nobody's. The second has no limit, so on a disk that stays broken the study would never end.

**Fix.** `wire::Abandon` can ask for the ledger's limited excuse, `doubtful`. The library does so whenever a file fails it.
Limiting every excuse that a solver asks for would instead have charged unbuffered runs for the servers' faults.

**Cost.** A byte in the protocol. On a disk that stays broken, a run is tried ten more times.

**Test.** `test_a_save_that_meets_a_disk_fault_costs_no_attempt`, in `tests/system/test_continued_runs.py`.
