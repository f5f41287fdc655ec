# A solver's forked children

**The problem.** A Python solver that forked inside its `with` block never ended. The child's `sys.exit`
left the block, which abandons the attempt, and that waits for the background thread, which a child does
not have. A C++ destructor or a `detach` does the same. Python's finalizer already compared process ids,
but it was one of several ways into the library, and the other languages had no such check.

The hang hid a second defect. A child holds copies of its parent's sockets, so when the parent is killed,
the leader sees connections that are silent but open. It makes a new attempt at that run wait for the
whole silence timeout, where it would otherwise wait three seconds. `system()` and `exec` were never
affected, because every descriptor closes on exec.

**The rule.** An attempt belongs to the process that attached. The library compares process ids at each
call, for every language. In a child, send and finish fail, and abandon and detach do nothing: the handle
is leaked, since its thread and its MPI communicator are the parent's.

**The sockets.** These ways of keeping them from the child were considered. Only the last was built.

| Way | |
|---|---|
| `FD_CLOFORK` | Linux lacks it. |
| A private descriptor table for the thread, by `unshare` | The solver's thread wakes the loop through a descriptor that both must see, and containers often forbid the call. |
| A list of sockets under a lock, closed by `pthread_atfork` | Every `socket` and `close` must hold the lock. The thread may also hold the buffer pool's lock, or one of OpenSSL's, at the moment of the fork, and a child that attaches its own run would then hang. |
| The same list, with the thread paused between two tasks for the fork | The list needs no lock, and the thread holds none. A fork waits for the tasks that are already queued, none of which waits for a server. |

**Under load,** 66 runs of 200,000 cells forked 1,980 times between their sends, while servers were being
killed. No child hung, and every run counted. A fork of Python took 3.7 ms at the median, and 21 ms at worst.

**The test** of a child that outlives its killed parent sets the silence timeout to an hour. So only the
closing of the connections can let the next attempt in, and no time needs to be measured.
