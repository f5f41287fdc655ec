# A finished study on local disks could not be opened

**How it showed.** `quorra.open` waited for a minute, and said that the study could not serve, although `maps.nc` was
complete.

**Cause.** The file counted as current only if the ranks' ledgers could be read. Otherwise the owner's command started
the servers.

**Fix.** If a `quorra run` from this directory has ended the study,
 and half of its hosts' disks are out of reach, the file is given with the warning that
a colleague gets.

**Test.** `test_a_finished_study_with_data_on_local_disks_can_be_opened`, in `tests/audit/test_resuming.py`.
