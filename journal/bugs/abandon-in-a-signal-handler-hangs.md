# `abandon` in a signal handler hung

**Found by.** A model-run test of the library.

**How it showed.** A C solver's handler called `quorra_abandon` while the solver was in `malloc`. It hung for good, and its heartbeats kept the attempt alive.

**Cause.** Outside another call, `abandon` did all its work in the handler, and so waited for the heap's lock. `detach` and the C++ and Fortran wrappers used the heap too.

**Fix.** The unwinder says whether the stack has a signal's frame. If so, the reason goes in a fixed buffer, which the background thread looks at twice a second, and the handler sleeps until the answer, for 5 s at most.
Freeing and MPI are left to the next call. We did not treat every `abandon` so, because the other ranks of an ordinary one must hear of it at once. Nor did we go by the signal mask, which `SA_NODEFER` defeats.

**Cost.** A handler waits up to half a second longer, and its reason is cut to 255 bytes. A rank that sends to no server gives no reason until its next call.

**Tests.** `test_a_signal_handler_gives_its_reason_without_the_heap`, and `test_abandon_in_a_signal_handler_returns`.
