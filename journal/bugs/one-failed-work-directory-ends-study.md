# One failed work directory ended the study

**How it showed.** A single ESTALE or EIO, at a moment when no job was running, made `quorra run` stop with exit code 1.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** Every error but two was taken to be lasting.

**Fix.** The lasting errors are listed instead, such as a missing file or a lack of permission. After any other, the
launcher backs off and tries again.

**Test.** `test_one_failed_work_directory_does_not_end_the_study`, in `tests/system/test_blame.py`.
