# A run counted with the arrays of one that came and went

**How it showed.** Two runs' XDMF files shared `arrays.h5`. The quick run was refused, and the slow one counted with its values.

**Found by.** A model-run test of the known issues.

**Cause.** A run looked for others' locks only every second or two.

**Fix.** A run that finds a folder held adds a byte to `.quorra-shared` there. The other gives the folder up if that file has changed in size since it
began.

**Test.** `test_a_run_that_comes_and_goes_does_not_supply_anothers_arrays`, in `tests/reported/test_fed_files.py`.
