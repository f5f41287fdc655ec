# An untouched file brought back an edit that another host had undone

**Found by:** the seeded test of random edits, starts and stops, which failed once.

**How it showed.** One host set a key, and later set it back. Another crashed before it heard of that. Its next `quorra up`, with an untouched file, set the key again.

**Cause.** A start merges its file with the study as its directory last had it. On finding that out of date, it merged again, but from the first merge's result. So the other host's old value passed for this user's edit.

**Fix.** Every merge starts from the user's file.

**Test:** `test_an_untouched_file_brings_back_no_edit_whose_end_its_host_missed`, in `tests/system/test_edits.py`.
