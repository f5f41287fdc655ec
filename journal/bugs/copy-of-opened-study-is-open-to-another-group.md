# A copy of a study that was opened to one group was open to another

**How it showed.** A study was opened with `--group lab`, and copied with `cp -r`. The copy kept its modes, but got the group of its folder, or the
user's primary group, which on many clusters is everybody's. `quorra restore` accepted it, and wrote a new secret that all of that group could read.

**Found by.** Not recorded.

**Cause.** If the file `group` said that the study had been opened, the secret could be readable by any group. That was meant for rootless
containers, where the lab's group has no id.

**Fix.** The secret's group must be a trusted one, the user's private one, root's, or the id that the kernel shows for an unmapped group. Otherwise the
study is refused, with the `chgrp` that mends it. `--group` opens a copy afresh if its directory has another group.

**Test.** `test_a_copy_of_an_opened_study_is_not_open_to_the_group_that_the_copy_gave_it`.
