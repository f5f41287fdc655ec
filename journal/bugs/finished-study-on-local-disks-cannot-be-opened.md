# A finished study on local disks could not be opened

**How it showed.** `quorra.open` waited for a minute, and said that the study could not serve, although `maps.nc` was
complete.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The file counted as current only if the ranks' ledgers could be read. Otherwise the owner's command started
the servers.

**Fix.** If the maps were written at the study's end, and half of its hosts' disks are out of reach, the file is given with the warning that
a colleague gets. At first only the end of a `quorra run` counted, which left out a study that was served by `quorra up`, exported and stopped. Now
both `run` and `export` note that they have written the final maps, and the next start takes that back.

**Test.** `test_a_finished_study_with_data_on_local_disks_can_be_opened` and the one after it, in `tests/audit/test_resuming.py`.
