# A study could be created over one that had just begun

**How it showed.** Two machines, whose locks were local, were told to start the same new study. The slower replaced its
secret and identity after the faster had acknowledged runs.

**Found by.** Not recorded.

**Cause.** The directory was found to be vacant before the meshes were read, which can take minutes, and only a lock kept
others out meanwhile.

**Fix.** At first it was only looked at again just before it was written. Now [starts take turns](slower-of-two-starts-stops-the-study.md).

**Test.** `test_a_study_is_not_created_over_one_that_another_machine_has_just_created`.
