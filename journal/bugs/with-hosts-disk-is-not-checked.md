# With `--hosts`, the disk is not checked

**How it showed.** A study that needed gigabytes started on a disk of 200 MB. On one host it was refused.

**Found by.** The independent review of 0.3.0, in its review of large studies.

**Cause.** The check was skipped whenever hosts were named.

**Fix.** It is always made: for every rank if they share the study's directory, and for this host's ranks if there is a `--data-dir`.

**Test.** `test_a_study_on_several_hosts_is_refused_if_its_disk_is_too_small` in `tests/audit/test_short_disks.py`.
