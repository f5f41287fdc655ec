# An earlier job's end text counted once its listing was trimmed

**How it showed.** With `--ended {restart_dir}/log:END`, the first job wrote "END" and asked to be continued. The second cut the listing's first line off, and its solver crashed with code 0. The cut run counted.

**Found by.** A model-run review of [the fix that allowed that file there](feed-refuses-a-listing-in-the-restart-folder.md).

**Cause.** A listing that no longer began with all of the old one was taken to be new throughout.

**Fix.** The text must be there more often than before, or after other words on its line. Words that are the old ones with their start cut off, or with a prefix, are not other words.

**Weighed.** Comparing the lines above the text would accept more. But a new heading above an old listing's tail has the same bytes as a new listing with the same last lines.

**Cost and limits.** If an earlier job wrote the text, and the last replaces the listing with one that has the same line, a short run is refused, and told to append or to use the work directory. A script that repeats the old line, or rewords it before the text, has written the text itself, and is believed.

**Test.** `test_only_the_last_job_can_say_that_a_short_run_has_ended`, in `tests/reported/test_continued_feeds.py`.
