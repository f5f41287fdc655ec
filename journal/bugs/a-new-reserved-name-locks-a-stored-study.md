# A new reserved name locks a stored study

**How it shows.** A study of 0.4.0 or 0.5.0 with a field called `run_order` does not open in 0.6.0, and its fields cannot be renamed.

**Found by.** A model's test of 0.6.0.

**Cause.** The name was checked whenever a study was parsed, and not only when one began.

**Fix.** Only a new study is refused. The maps of an old one have the field, and lack the variable of that name.

**Test.** `StudyFile.ANameThatALaterReleaseReservedBindsOnlyNewStudies`.
