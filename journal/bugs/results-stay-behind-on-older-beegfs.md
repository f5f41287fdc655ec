# Results stay behind on older BeeGFS

**How it showed.** Every result stayed in its work directory, and a continued run's next job could not be prepared. A preloaded library stood in for the file system.

**Cause.** It refuses `RENAME_NOREPLACE`, and also a hard link into another folder, which was the only other way to move a file without replacing one.

**Mend.** Such a result is copied beside its place, and linked within that folder, as for another disk. A later job gets a copy of the last job's results.

**Test.** `test_results_are_carried_and_collected_without_links_between_folders`.
