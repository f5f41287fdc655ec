# A file beside a link that the command named was missed unseen

**How it showed.** The command named `../shelf/link.txt`, a link back into the project. The script also read `../shelf/b.txt`, found no such file, and the run counted without it.

**Found by.** The random projects of `tests/system/test_as_by_hand.py`.

**Cause.** Only the folders round a link's target got dead ends. The link's own folder held nothing else, and a look for an absent name leaves no trace.

**Fix.** Every outside folder that the tree passes through gets dead ends, unless it is crowded.

**Test.** `MirrorTest.AFileBesideALinkThatTheCommandNamesIsNotMissedUnseen`.
