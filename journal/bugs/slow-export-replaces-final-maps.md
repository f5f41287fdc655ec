# A slow export replaced the final maps

**How it showed.** `quorra export` was held up by its disk while the study ended. It then put its 3 runs over the `maps.nc` of all 12.

**Found by.** A tester of the operator's tools.

**Cause.** An export took the file's name without a look at what had it.

**Fix.** If the file has changed since the export began, and now has more runs, it stays, and the export says so. That is looked at after the
sync, just before the renaming. No lock joins the two, since a stopped export would then hold up the study's end.

**Cost.** None.

**Test.** `test_a_slow_export_does_not_replace_later_maps`, in `tests/system/test_results.py`.
