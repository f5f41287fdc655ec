# A look hides the run's later walk

**How it showed.** The user listed a running attempt's directory. Later the run walked through it, passed over the link that stood for an unlisted input, and counted without that.

**Cause.** After the first visit, every listing of a local job's folders was taken for the visitor's.

**Mend.** The job's watcher hears each listing, and excuses it only [while a visitor is there](../looks.md#a-visit-has-an-end).

**Test.** `test_nor_a_walk_that_the_run_makes_later` and the next, in `tests/system/test_looks.py`.
