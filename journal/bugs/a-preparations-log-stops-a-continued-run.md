# A preparation's log stops a continued run

**How it showed.** Every job edited `case/deck` in the same way, and wrote `case/log.prep` with the time in it. The study stopped, because the second job's log was not the first job's.

**The cause.** Later jobs had to repeat every file that the first had made beside an edited input before it attached. Logs were excepted only at the top of the work directory.

**The mend.** A file called `*.log` or `log.*` is excepted there too. It is still not carried, since a script may take it for a marker.

**The test.** `test_a_log_of_the_preparation_may_differ_from_job_to_job`, in `tests/system/test_continued_inputs.py`.
