# A viewer could cut the owner's connections

**How it showed.** A viewer asked for a large map on 600 connections, and read nothing. The owner's download, which had begun earlier, was cut off.

**Found by.** Not recorded.

**Cause.** When the server was full, it closed the oldest connection of those that had shown any credential.

**Fix.** While viewers have over a quarter of the places, only theirs make way. Theirs also go first when too much text is unsent.

**Test.** `test_a_viewer_who_reads_nothing_does_not_cut_the_owner_off`.
