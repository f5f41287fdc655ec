# A signal stopped a save, or hung a fork

**Found by** a model's test of 0.6.0.

**How it showed.** A solver that had set `interrupted`, and saved once its time was up, got `QUORRA_UNKNOWN` and lost its work. That took only a small footprint in a large binned study. Apart from that, a solver whose signal handler forked during a send hung for good.

**Cause.** Such a run might outgrow its memory, so each call began by polling `interrupted`, before it looked whether there was room. And a fork takes the locks of the heap and of the sending thread, which the interrupted send could hold.

**Fix.** `wait_for_room` polls only once it has found no room. A thread's signals are blocked while it is at work in the library, which is not while it waits, or is in the solver's callbacks. The signals of faults are never blocked.

**Cost.** Two system calls for each call. A send of 64 cells from Python took 5.1 to 5.3 µs of processor time, against 3.0 to 4.4, in three trials each on a busy machine. A handler now runs when a long send ends, and not in the middle of it.

**What is left.** By the code, a handler that forks just as a wait wakes may still meet a lock.

**Tests.** `test_signalled_solvers.py`.
