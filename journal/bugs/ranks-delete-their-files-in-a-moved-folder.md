# Ranks deleted their own files when their folder was moved aside

**How it showed.** `nodes/` was renamed under running ranks, and an older copy put in its place. Within 6 s they had deleted every checkpoint in the renamed folder.

**Found by.** A model-run test of the ranks' files.

**Cause.** A rank listed its folder by the path, but removed files through its descriptor. A file that the listing lacked was taken for vanished, and a vanished file was removed.

**Fix.** The folder is listed through its descriptor, and a scrub lists nothing: it opens each file. A file that seems gone is [only set aside](../last-copies.md). The ranks go on in the folder that they have open.

**Test.** `test_ranks_delete_nothing_when_their_folder_is_moved_aside`, and the scenarios `Misreading`.
