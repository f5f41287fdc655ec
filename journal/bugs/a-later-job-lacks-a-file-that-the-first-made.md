# A later job lacks a file that the first one made

**How it showed.** A continued run's first job made an optional input at the top of its work directory, after it had attached or under the name `made.out`. Later jobs went on without it, and the run counted with 12, 1, 1 where all should be 12.

**Cause.** Such a file looked like a snapshot or a log, so it was neither given to later jobs nor required of them.

**Mend.** Each new file is now either given to the next job, or must be made by it again. See [the design](../continued-inputs.md#files-that-are-neither-inputs-nor-results).

**Test.** `test_a_file_that_is_made_at_the_top_after_attach_reaches_every_later_job` and the next three, in `tests/system/test_continued_inputs.py`.
