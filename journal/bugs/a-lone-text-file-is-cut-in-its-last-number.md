# A lone text file that was cut in its last number counted

**How it showed.** `7.812500e-03` lost its exponent, and counted a thousand times too large.

**Found by.** A model-run test of the known issues.

**Cause.** A missing last newline was suspect only beside a file that had one.

**Fix.** It passes only if there are several files, and all lack it.

**Test.** `test_a_text_file_that_is_cut_in_its_last_number_is_refused`, in `tests/reported/test_fed_files.py`.
