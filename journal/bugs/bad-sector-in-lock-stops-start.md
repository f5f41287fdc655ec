# A bad sector in a lock's file kept a study from starting

**How it showed.** The node never started, or `up` said that its host was running elsewhere. A bad sector in `NAME.timeline` did the like.

**Found by.** A tester who tried to break [the mend for other small files](bad-sector-in-small-file-stops-start.md).

**Cause.** A lock that cannot be read counts as held, and nothing ever wrote it again.

**Fix.** If no holder is to be seen, the file is deleted, and a holder that could not be seen has 3 s to make a new one.
An unreadable `NAME.timeline` gives way to the rank's stamp, as a damaged one does.

**Cost.** Such a start takes 3 s longer.

**Test.** `test_a_bad_sector_in_a_lock_or_an_owners_note_is_survived`.
