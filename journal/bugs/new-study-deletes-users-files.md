# A new study deleted the user's files

**How it showed.** With `--dir` on a folder in use, each `runs/N/1` was deleted, and `design.csv`, `report.txt` and
`maps.nc` were overwritten.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** Creation looked for only three of the directory's names, and the launcher took whatever had a work
directory's name for an earlier study's.

**Fix.** Creation and joining go through the table of entries, and refuse a name that Quorra would overwrite. The
launcher deletes only what it has itself prepared, and renames anything else to `ATTEMPT.earlier`. A `study.toml` or
`design.csv` that Quorra did not write, or that was edited since, is left alone.

**Cost.** A folder that still has an earlier study's `runs` or `maps.nc` must be cleared by hand.

**Test.** `test_a_new_study_destroys_no_file_of_the_users` and
`test_a_study_in_the_projects_folder_leaves_its_files_and_edits`, in `tests/system/test_users_files.py`.
