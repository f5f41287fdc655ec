# No bundle could be made while a library was preloaded

**How it showed.** With `LD_PRELOAD` set, `scripts/bundle` and `pip install` ended with an error from `sed`.

**Found by.** `scripts/shake`, which preloads one. Some sites do so too, to monitor jobs.

**Cause.** The script asks `ldd` for the loader, and took the preloaded library for a second one.

**Fix.** It unsets the variable.

**Cost.** None.

**Test.** `test_an_ordinary_user_runs_a_study_from_the_bundle_where_there_is_only_a_shell`.
