# An inherited access list showed the secret

**How it showed.** In a folder with a default list for a department, `--group lab` let that department read the secret.
Another list let it write `maps.nc`.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** Lists were dropped only from an empty directory, and a `chmod` for the group widened their masks.

**Fix.** A study's directory and data folder always lose their default list, and each file loses its list when it is
opened to a group. A secret that has a list must be closed to its group. Exports are made with mode 644.

**Test.** `test_opening_a_study_to_one_group_shows_no_other_its_secret` and
`test_a_default_access_list_lets_nobody_write_the_maps`, in `tests/audit/test_access_lists.py`.
