# A peak holds an unrelated field to the run's end

**How it showed.** A run sent all of its rain, or its one bed, by time, and its depth went on to the declared end. It was refused as cut short, but only if the study had a peak of the depth.

**Found by.** A model-run test of the fixes to runs' and jobs' endings.

**Cause.** Any derived field made every field that is sent by time go on beyond its last step.

**Mend.** A whole field from which nothing is derived or computed may stop there.

**Test.** `test_a_whole_field_that_no_peak_reads_may_stop_before_the_run`, in `tests/reported/test_job_endings.py`.
