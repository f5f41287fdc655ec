# A full node runs out of inotify

**How it showed.** Where times of access are not kept, jobs and packed ranks beyond `fs.inotify.max_user_instances` failed at `finish`, after all their work.

**Cause.** Each watcher took an instance, and laid no tripwires without one.

**Mend.** Folders are watched by [dnotify](../job-watcher.md#a-full-node) where that is exact, or where no instance is left.

**Test.** `test_a_sound_run_counts_when_inotify_is_spent`, and `test_no_run_counts_without_its_input_when_inotify_is_spent`.
