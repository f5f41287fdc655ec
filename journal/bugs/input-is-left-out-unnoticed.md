# An input is left out, and nothing notices

**How it showed.** Runs counted without the other files of a template's folder, those of a wildcard or of `.`, a crowded or distant folder above, a link to a file yet to be made, a file added in mid-study, or a colleague's file in a sticky folder.

**Found by.** A model-run test of the launcher.

**Cause.** Each guess about what to copy could also leave a name out, with no dead end in its place.

**Mend.** `TreePlan` gives every name a fate, up to the root, and lists the folders afresh for each attempt.

**Test.** `tests/system/test_as_by_hand.py`, and each report's own in `tests/reported/test_launcher.py` and `test_missed_inputs.py`.
