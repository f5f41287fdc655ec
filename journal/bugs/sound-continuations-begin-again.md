# Sound continuations begin again

**Found by.** Model-run tests of the library and of restores. The tests are their reports', in `tests/reported`. No map was wrong.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An attempt was refused for not repeating an earlier one. | The digest of a send covered ghost cells, which it had never set. | They are left out. That costs a copy of sends 1, 2, 4 and so on. | `test_a_ghosts_value_does_not_decide_whether_a_run_is_refused` |
| Of the last three saves, one was gone. | A job kept only its own, and the one that it had resumed. | It keeps those before that too. | `test_the_last_three_saves_are_kept_across_attempts` |
| A solver that does not repeat to the bit was stopped in its first checkpoint, and lost an attempt. | One that has loaded that file, and begun its clock anew, makes the same calls. | It still begins afresh, but a run's first fresh start is not charged. An unsound solver gets one more try. | `test_a_stop_in_the_first_checkpoint_costs_no_attempt` |
| A solver that sends once, by time, was refused for 10.000001 after 10. | Lone times were compared exactly. | They may differ by round-off. | `test_a_run_of_one_send_may_be_tried_again` |
| It was also refused for 11 after 10, though it had given each as its end. | Every first time was noted, for later attempts to be held to. | One that reaches both that end and the last step is a whole run, and is not noted. | The same |
| A run began afresh, because its first time step after `resume()` was twice the killed attempt's. | A solver that has loaded a later checkpoint makes the same calls, and its run lacks some sends. | It is refused only if a missing send could change a map: if another field is made from it, or a map's time lies in the gap. The solver can also settle the doubt, by calling `resume` again with the number that it loaded. | `test_a_kill_costs_only_the_steps_since_the_checkpoint`, and two in `test_continued_runs.py` |

**Still open.** In both cases, an unsound solver leaves the very same evidence. To let the sound one go on would let that one count.

- A solver that has a peak saves at time 10, sends 10.5 and is killed. It lets `resume` choose, and sends 11. So does one that has loaded a checkpoint of 10.5, whose peak is then lost.
  Telling `resume` which was loaded avoids it, and the first fresh start costs no attempt. See `test_a_longer_step_is_refused_whatever_the_restart_folder_holds`.
  We let it go on if its files in the restart folder had changed for that save, and not since, and took that out again. A review of the change showed that a log, written once in each job,
  passes for a checkpoint that is kept elsewhere. A run then counted with a peak of 1 for 9. See `test_a_log_in_the_restart_folder_does_not_excuse_a_gap`.
- A solver's only send is later than an earlier attempt's by more than round-off, and that attempt had given no end, or one before the last step. So is that of a job which sends once and has not resumed.

**After a restore,** long runs began at step 0, since a save and its folder's name have the timeline. Letting the library accept any earlier timeline's save was not enough, and was not safe:
a linked `runs` is not set back by a restore, so a fed run could go on from what was computed under the very edit that the restore undid.
Now each stop notes a digest of the names, sizes and times of the files in each restart folder. A restore from that stop lets a run keep its earlier timeline only if the digest still matches.
That also covers a backup that was copied over the study, and one made of hard links whose checkpoint was written in place. Hashing the contents would have cost each stop a reading of every checkpoint.
See `test_a_restored_study_continues_its_long_runs_from_the_backup` and `test_a_long_run_that_went_further_behind_a_link_begins_again`.
