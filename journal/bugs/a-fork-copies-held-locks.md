# A forked child hung in `attach`, or in a read

**Found by.** Model-run tests of the library and of readers.

**How it showed.** About one child in 150 hung in `attach`, if other threads had runs. About one worker in 70 hung when it read a dataset whose pin was often renewed.

**Cause.** A fork paused only the background threads. Another thread could hold one of OpenSSL's locks, or that of the held folders, and the child got a copy that nobody would release.

**Fix.** A fork waits until no other thread is at work in the library (`client/fork_gate.h`). A call is at work except while it waits for the study, or is in a callback. We did not guard each lock, since the guards of static variables are locks too.
Our own test then still hung in 3 tries of 8: OpenSSL also takes a lock as a thread ends, outside any call. So a thread's end is work too.
Python has its own OpenSSL, so there a fork waits for the requests under way, until each is 2 s old.

**Cost.** Each call changes a shared counter twice, which we did not time. A fork waits for another thread's `save`.

**Tests.** `test_a_child_may_attach_at_any_point_of_another_threads_attach`, `test_a_child_may_attach_whatever_other_threads_were_doing` and `test_a_forked_worker_can_read_an_open_dataset`.
