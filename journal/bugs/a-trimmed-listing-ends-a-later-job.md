# An earlier job's end text counted once its listing was trimmed

**How it showed.** With `--ended {restart_dir}/log:END`, the first job wrote "END" and asked to be continued. The second cut the listing's first line off, and its solver crashed with code 0. The cut run counted.

**Found by.** A model-run review of [the fix that allowed that file there](feed-refuses-a-listing-in-the-restart-folder.md).

**Cause.** A listing that no longer began with all of the old one was taken to be new throughout.

**Fix.** The text must be there more often than before, or after other words on its line. Words that are the old ones with their start cut off, or with a prefix, are not other words.

**A regression.** That refused a last job which simply replaces the listing, as `solver > log` does. Its bytes cannot settle it: a new heading above an old listing's tail is the same as a new listing with the same last line.
But to copy the old line, a job must read it. So the feed watches the old file with inotify. If nothing read it before it was replaced, and most of the new lines come before the text, that is the job's own.

**Limits.** A new listing without one new line is refused, since a copy of a second old file is just the same. So is one that is replaced while someone reads it, or where no watch can be had.
A script that appends the old line, rewords it, or fetches it from a second file to put below new lines, has written the text itself, and is believed.

**Test.** `test_only_the_last_job_can_say_that_a_short_run_has_ended`, in `tests/reported/test_continued_feeds.py`.
