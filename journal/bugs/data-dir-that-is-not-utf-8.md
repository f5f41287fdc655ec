# A `--data-dir` that was not UTF-8 was altered

**How it showed.** The option was accepted, and the study did not start.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The roster keeps it in JSON, which replaced the offending bytes, so the nodes were given another path.

**Fix.** A path that is not ASCII is stored as a list of its bytes.

**Test.** `test_a_data_dir_need_not_be_named_in_utf8`.
