# A script that trapped its job's signal fed a cut run

**How it showed.** A script caught SIGTERM, stopped its solver gracefully, and ran `quorra feed`. The solver had written the text of `--ended`, so the run counted as a short one.

**Found by.** A model-run test of the [removal of the signal wrappers](../runs-of-any-length.md#no-signal-is-watched).

**Cause.** The watcher's mark was removed with them. A linked solver declares its end beforehand, but the feed learns of it only afterwards.

**Fix.** If runs may end early, each job has a watcher, which marks a signal to stop. The feed then refuses a short run. A whole one counts, and the library still watches no signal.

**What is left.** A job that Quorra did not start, and a solver that a stop file, its own clock or a signal to it alone has stopped. Their files and exit code are those of a true short run.
A solver that stops when its clock runs out, and one that stops when the flood has drained, differ only in their own memory. So no rule outside the solver can refuse just the first.
The manual states this, and `test_a_cut_run_is_refused_only_by_a_text_that_its_stop_does_not_write` tests it.

**Cost.** Two small processes for each such job. A true short run whose job was warned of its time limit is run again.

**Test.** `test_a_script_that_traps_the_jobs_signal_feeds_no_cut_run`, in `tests/system/test_feed_any_length.py`.
