# `quorra reweight` failed just as `quorra run` ended

**How it showed.** Given as soon as `maps.nc` appeared, it waited for ten seconds, said that no coordinator answered, and changed nothing.

**Found by.** A model-run test of edits at a study's end, in one of four trials.

**Cause.** It looked once for servers, and found those that the run was about to stop. Only its export allowed for that, and not its edit.

**Fix.** If the servers do not answer, it begins again once, and starts them if they have stopped. The same file changes nothing a second time.
A study that has lost its quorum meanwhile takes longer to be reported.

**Test.** `test_reweight_outlasts_servers_that_stop_before_its_edit`, in `tests/system/test_current_results.py`.
