# `quorra extend` does not check the disks

**How it showed.** A study with kept values, on a disk of 300 MB, was extended to need 4 GB. The count can never shrink again.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** The route knew nothing of the disks.

**Fix.** Ranks report their free bytes. An extension is refused if the kept values of the runs that remain would not fit on some host's
disk. Hosts that share one disk each count on all of it.

**Test.** `test_an_extension_is_refused_if_its_kept_values_do_not_fit` in `tests/audit/test_short_disks.py`.
