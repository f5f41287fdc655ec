# `finish` spun for ever after `MPI.Finalize()`

**How it showed.** The first rank sealed the run alone, and the others looped at full speed.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Python's reduction reported success when it could not be made.

**Fix.** It fails on every rank, and says to finish first, as in C.

**Cost.** Such a run no longer counts.

**Test.** `test_finish_returns_on_every_rank_after_mpi_finalize`, in `tests/system/test_solver_exits.py`.
