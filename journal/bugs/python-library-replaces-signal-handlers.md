# The Python library replaced compiled code's signal handlers

**How it showed.** After the first call, a handler that a compiled solver had installed for SIGINT was gone, and so was `SA_RESTART`.

**Found by.** A tester of the clients and connectors.

**Cause.** Each call wraps Python's handlers, and `signal.signal` also sets what the kernel has.

**Fix.** The kernel's action is put back at once.

**Cost.** Four more system calls for each Python handler, in each call.

**Test.** `test_python_leaves_signals_as_they_were`.
