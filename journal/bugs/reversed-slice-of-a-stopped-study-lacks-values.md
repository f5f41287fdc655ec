# A reversed slice of a stopped study lacked values

**How it showed.** `maps.depth[:, :, 9:2:-3]` had three cells while the study ran, and two once it had stopped. One value of a transposed
array raised IndexError either way, and an empty selection of a stopped study could raise ValueError.

**Found by.** A developer, following a lead of a tester of the clients.

**Cause.** All three are mistakes of xarray 2023.1, in its lazy arrays and its backend for NetCDF. Only a running study was read past the
first.

**Fix.** A stopped study's variables are read through the same lazy array as a running one's, which also finds a single value after a
transposition. 8,000 random chains of selections then match an array in memory, for each.

**Cost.** None measured. A file that is opened with `xarray.open_dataset` is still read by xarray alone.

**Test.** `test_reversed_and_transposed_selections_match_whether_or_not_the_study_runs`, in `tests/system/test_results.py`.
