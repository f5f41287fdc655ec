# A SELAFIN frame that was written again counted with its old values

**How it showed.** A writer laid out its frames and filled them in later. The run counted with zeros.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Nothing recorded what had been read from a growing file.

**Fix.** The feed keeps a digest of each record that it read early, and compares them all once the file is whole.

**Cost.** Those records are read twice.

**Test.** `test_a_selafin_frame_that_is_written_again_refuses_the_run`, in `tests/system/test_feed_mistakes.py`.
