# `restore --gathered` took the original's data through links

**How it showed.** The ranks' folders were linked into `nodes/`. The copy wrote in them, and the original could not start.

**Found by.** A tester of the operator's tools.

**Cause.** The check applied only to ranks with a `--data-dir`, which gathering had just cleared.

**Fix.** It goes by what the rank had before.

**Cost.** None.

**Test.** `test_a_gathered_copy_does_not_take_its_originals_data_through_links`.
