# A forked child hung in `abandon`

**How it showed.** `test_a_child_may_attach_whatever_other_threads_were_doing` failed in one run of the suite, and in two of ten repeats. The child was waiting for the dynamic loader's lock, inside `quorra_abandon`.

**Cause.** `quorra_abandon` unwinds the stack to learn whether it is in a signal handler. So that the library also loads on glibc 2.34, it has its own `_dl_find_object`, built on `dl_iterate_phdr`, which takes that lock.
If another thread held the lock at a fork, the child could never take it. The gate that makes a fork wait for the library's threads did not cover this call.

**Mend.** The library now uses glibc's own `_dl_find_object`, which takes no lock, wherever there is one. Going through the gate was rejected: a signal that arrives during a fork would wait there for its own thread.

**Limit.** On glibc 2.34 the lock is still taken, so the hang remains possible there, for a run that the child has attached itself. A handle that it has inherited needs no unwinding.
