# Short of memory, `attach` aborted, or left the other ranks waiting

**Found by.** A model-run test of the known issues, under a limit on address space.

**How it showed.** With 9 MB to spare, a solver died of SIGABRT. With 42 MB on one of two ranks, that one returned and the other never did.

**Cause.** OpenSSL's allocations were asserted. And a rank that failed outside an agreement told only the leader.

**Fix.** The first throws `std::bad_alloc`. A rank that fails alone withdraws from its group, which needs no memory. For the others to meet it, an agreement follows the allocations of each broadcast, and of the exchange of cell ids.
At 75 limits from 0 to 62 MB, every rank then returned, with the same status.

A later run of the same case showed one more way. With 21 MB to spare, an allocation failed inside the TLS handshake. That passed for a fault of the network, so `attach` began to wait an hour for the study.
A handshake that fails with `ENOMEM` now throws `std::bad_alloc` too. `Tls.AHandshakeWithoutMemoryIsNoFaultOfTheNetwork` shows it every time.

**Cost.** A broadcast takes two reductions in place of the broadcast of its length. MPI's own allocations are beyond our reach.

**Tests.** `test_attach_does_not_abort_a_solver_that_is_short_of_memory` and `test_every_rank_returns_from_attach_if_one_runs_out_of_memory`.
