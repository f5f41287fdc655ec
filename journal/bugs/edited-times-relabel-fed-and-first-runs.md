# An edit of the times relabelled runs that were fed, or were in flight

**How it showed.** One run was fed at 600 s intervals, `time.step` was doubled, and the next was fed at 1,200 s. Both counted. And a first run that had asked for the times counted after they had been edited, under the new labels.

**Found by.** Model-run tests of the fix for [edited times](edited-times-mix-two-times-in-a-map.md).

**Cause.** The feed held its files to the study's times, but told nobody. And a run's times were compared only with other runs', so the first was compared with nothing.

**Fix.** A run says which times it read from the study, apart from any that it declares as its own. The feed reads them if it has found them in its files.
The ledger fences a run that read other times than the definition has, and voids an edit that contradicts a sealed run. So whichever comes first stands.
A check in the API alone would have raced with the seal. Stored entries lack the new name, so they replay as they did.

**Cost.** A second fingerprint in the ledger for each such field of each run. A run that is overtaken by an edit must be repeated.

**Test.** `test_the_times_do_not_change_under_the_first_run`, `test_an_edit_of_the_times_after_a_feed_does_not_mix_two_times_in_a_map`, and `Revisions.WhicheverComesFirstOfASealAndAnEditOfItsTimesStands`.
