# A file that had been brought up to date undid a later edit

**How it showed.** One host lowered `replicas` and withdrew a run. Another's user copied the study's file, as the warning advises. The first took both edits back, and the second's next start made them again, in silence.

**Found by.** A model-run test of hosts with their own directories.

**Cause.** A key that had gone from A to B and back passed for unchanged, and so the copied B passed for this user's edit.

**Fix.** The roster records when each value left the study. A file that brings back one which has left since that file was last given is refused once, like any conflict.

**Cost.** One small item in the roster for each value that an edit replaces. Whoever does mean B gives the command twice. If a command dies just as its edit is accepted, that record can be missing.

**Test.** `test_a_copy_of_an_earlier_revision_undoes_nothing`, and the model in `test_random_edits_starts_and_stops_leave_what_their_users_meant`.
