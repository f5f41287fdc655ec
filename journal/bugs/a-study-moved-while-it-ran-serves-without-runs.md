# A study that was moved while it ran serves without acknowledged runs

**How it showed.** Two runs were acknowledged between the copy and the deletion that `mv` makes. With `QUORRA_ORIGINAL`, the study served two of four.

**Found by.** A model-run test of the documented limits.

**Cause.** The variable lifted every check, though its user cannot know whether the copy is whole.

**Fix.** It is believed only if the directory records a stop, or if it has a heartbeat now, as through a second mount. Otherwise every command asks for `quorra restore --force`, even `quorra down`, which would record a stop.

**What failed.** To spare studies that had crashed, we also believed a copy whose last heartbeat was ten minutes older than itself. An archive of a running study passed that test once it was unpacked. Its files are exactly those of a crash, so the guess is gone.

**Cost.** A study that has crashed needs `quorra down` before it is moved, or that restore afterwards.

**Test.** `test_a_study_that_was_moved_while_it_ran_must_be_restored`, `test_an_archive_of_a_running_study_does_not_pass_for_it`.
