# A damaged `origin` or `group` needed a person, and other damage went unnoticed

**How it showed.** One changed byte in `origin` made the study a possible copy, and one in `group` made its secret too open. Either
way every command was refused. An `authority.pem` with a sound key and a damaged date was kept. By reading, a launcher believed
whatever run length its last post had.

**Found by.** Not recorded.

**Cause.** None of them had a checksum or a second copy.

**Fix.** `origin` and `group` have spares, from which they are written again. That of `origin` describes itself. That of `group` is believed
only while the directory has that group and its mode, so a study can still be closed. The authority's signature is checked, and posts
are sealed. A damaged copy of a mesh was already caught by its fingerprint, named, and replaced at the next start.

**Cost.** One more synced write at each start and stop. A new format for posts.

**Test.** `test_every_small_file_is_rebuilt_from_its_spare_and_the_spare_from_it`, and the two that follow it.
