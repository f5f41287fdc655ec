# The slower of two starts stopped the study, or replaced it

**How it showed.** Two machines, whose locks were local, were told to start one study. Each found nothing running. The slower
could not reach the servers, gave up, and stopped them. If the study was new, it could also replace the other's `identity`
after runs had been acknowledged.

**Found by.** Not recorded.

**Cause.** Only a lock, `locks/setup`, kept two starts apart. It was also released before the supervisor had shown that it ran,
and an invitation was accepted without it.

**Fix.** Each command also makes an empty file in `locks/`, and then looks for any other's. It waits for that, but only for 10 s,
since its machine may be dead. It then removes the file, and after that every draft that was made in a turn. A write checks
its own file between making its draft and renaming it, so none can land later, however long it hangs. The command that was
overtaken begins again, with four times the patience. A start keeps its turn until its supervisors have their locks.

A heartbeat would have spared a slow command its second beginning. But a frozen one has to be fenced anyway, and then the
heartbeat adds only a thread.

**Cost.** A start waits 10 s after one whose machine died during its turn. Each start lists six folders, and examines one file for
each write. `quorra up --no-wait` waits up to 5 s for a host that does not answer.

**Test.** `test_the_slower_of_two_starts_does_not_stop_the_study`, and the two that follow it.
