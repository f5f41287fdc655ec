# The feed refused `--ended` in the run's own restart folder

**How it showed.** With `--ended {restart_dir}/log:END`, every run failed with "outside the run's work directory, so another run could write it".

**Found by.** A model-run test of the clients.

**Cause.** The rule for the end's file knew only the work directory, though the guide sends a continued solver's output to the restart folder.

**Fix.** The file may be there if the feed starts the solver. It outlasts the attempt, so the feed reads it first. At the end it must have been written again,
and the text must be in what is new. Its date alone would not do: a job that adds to an earlier job's "END" and then crashes renews the date.

**Cost.** The file is read once more, and held in memory. A job that rewrites it with the very same bytes is refused, since `touch` looks the same.
For listings that a script has edited, see [a trimmed listing](a-trimmed-listing-ends-a-later-job.md).

**Test.** `test_only_the_last_job_can_say_that_a_short_run_has_ended`, in `tests/reported/test_continued_feeds.py`.
