# A study that was moved while it ran serves without acknowledged runs

**How it showed.** Two runs were acknowledged between the copy and the deletion that `mv` makes. With `QUORRA_ORIGINAL`, the study served two of four.

**Found by.** A model-run test of the documented limits.

**Cause.** The variable lifted every check, though its user cannot know whether the copy is whole.

**Fix.** It is believed only if the directory records a stop, if its last heartbeat was ten minutes before the copying, or if it has one now, as through a second mount. Otherwise every command asks for `quorra restore --force`, even `quorra down`, which would record a stop.

**Cost.** A study that is moved just after a crash needs that restore too. Our first rule, a recorded stop or nothing, refused every stored study that had been killed. The rule that spares those cannot see a copy of a running study that is copied again later, as through an archive: its files are exactly those of a crash.

**Test.** `test_a_study_that_was_moved_while_it_ran_must_be_restored`.
