# A template that was not stored was run

**How it showed.** NFS reported a spent quota only at `close`. The solver found an empty input, ran with its defaults,
and counted.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** The launcher checked the flush, but not the close.

**Fix.** It closes the file, and checks that. The run waits until its inputs can be written.

**Test.** `test_a_template_that_was_not_stored_is_not_run`, in `tests/system/test_recorded_parameters.py`.
