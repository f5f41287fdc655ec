# With `--dir .`, edits reached the study unchecked

**How it showed.** An edited `design.csv` was compared with itself, and accepted. A restarted coordinator read an edited
`study.toml`, and showed 151.5 for an inflow of 1.5.

**Found by.** The independent review of 0.3.0, in its reviews of operations, of results and the launcher, and of the
statistics.

**Cause.** Quorra's copies of those two files had names that the user's own files have too.

**Fix.** Both texts are kept in one checksummed file, `definition`, which every node and command reads. The two old
names are only copies for people.

**Cost.** The directory has a new format.

**Test.** `test_an_edit_of_a_table_in_the_studys_directory_is_noticed` and
`test_in_the_projects_own_folder_an_edit_changes_no_counted_run`, in `tests/system/test_recorded_parameters.py`.
