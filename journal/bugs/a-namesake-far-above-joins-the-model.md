# A namesake far above joins the model

**How it showed.** A script spelt `../data`. An unrelated `/tmp/data`, eight levels up, was copied for each run, and the study stopped when that changed.

**Found by.** The test of random projects, on a machine that had such a folder.

**Cause.** A name after `../` was sought at every level.

**Mend.** It is sought at most two levels above the furthest that a text spells. Any other place is copied once a run tries it.

**Test.** `APlaceFarAboveIsNotTakenForTheOneThatAScriptSpells`.
