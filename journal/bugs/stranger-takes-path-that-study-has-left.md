# A stranger at the path that a study had left could keep it from starting

**How it showed.** A study was renamed. Another user made a folder at its old path, with a link called `secret` to the study's own. The study was
then refused as a copy. A pipe of that name made every command hang.

**Found by.** Not recorded.

**Cause.** To tell a renamed study from a snapshot, Quorra reads the secret at the old path, and it did so whoever owned that. `quorra restore`
likewise read the notes in the old `--data-dir`.

**Fix.** Both are read only through a descriptor of a folder whose owner is trusted.

**Test.** `test_a_stranger_at_the_path_that_a_study_has_left_does_not_stop_it`.
