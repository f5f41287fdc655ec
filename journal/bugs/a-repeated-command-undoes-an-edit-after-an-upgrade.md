# After an upgrade, a repeated command undid another host's edit

**How it showed.** Hosts had their own directories, and one had withdrawn a run before the upgrade. On another, `quorra up` with the old file was refused once, and then brought the run back.
A key that the edit had deleted came back without any refusal. So did every key, in a study of format 7.

**Found by.** A model-run test of upgraded studies, and a reading of the code for the other two.

**Cause.** Earlier releases did not record the files that they were given, so nothing tells a stale file from an edited one. Repeating the command passed for its user's choice, though a batch job repeats it too.

**Fix.** Such a file is refused until it agrees with the study, or comes again with the same keys and another text, such as a comment.
That also holds for keys that only it has, and for format 7, which did not count its revisions.
Letting the study's values stand was not chosen: it would drop a true edit.

**Cost.** On each host of such a study, the first true edit can take a comment and a second command.

**What failed.** A file that had been saved since the directory got the study's text was taken for a true edit. But a stale file is saved or copied too, and then brought back a deleted key. That guess is gone.
It had hidden that a new study looked like an upgraded one until its first file was recorded, so that is now done at the first start.

A refusal by `quorra extend` was recorded under another name than one by `quorra up`, so the comment that it asked for was not enough. Both now go by the folder, and note the texts of its study files, so that an older comment does not pass. See `test_the_comment_that_extend_asks_for_is_enough`.

**Test.** `test_repeating_a_stale_file_undoes_no_edit_from_before_the_records`, and `test_a_stored_studys_older_file_is_no_edit_on_a_host_that_had_a_later`.
