# A signal handler on a later MPI rank could not abandon during finish

**How it showed.** Rank 1 abandoned from a handler while finish waited for a paused server. Every rank went on waiting,
and the run counted two seconds later.

**Found by.** A tester, reading, and then a test.

**Cause.** Only the first rank looked at the request. The others slept in a reduction until the outcome was known.

**Fix.** The first rank joins that reduction twice a second, and any rank can then end the wait, and tell the study. The
same holds for an unbuffered send that waits for room. Every rank also polls `interrupted`, by which Python's handlers end a wait.

**Cost.** Two small reductions a second while finish waits.

**Test.** `test_a_handler_on_a_later_rank_ends_the_attempt_for_all` and `test_an_exception_on_a_later_rank_ends_any_wait`.
