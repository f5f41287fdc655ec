# Ranks that were added after a backup did not find their data

**How it showed.** Only the directory was restored, by the guide. Those ranks were made anew in another folder, and the study waited for ever.

**Found by.** A tester of the operator's tools.

**Cause.** The folder under `--data-dir` was named after the new timeline, and `--force` accepted only the ranks that the backup knew.

**Fix.** A host keeps the folder that this study had there. `--force` also accepts the data of ranks that the backup does not know, on any host.

**Cost.** None.

**Test.** `test_newer_results_are_kept_though_ranks_were_added_after_the_backup`, and the like for hosts.
