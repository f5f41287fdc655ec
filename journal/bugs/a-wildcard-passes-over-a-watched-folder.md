# The feed's wildcard passes over a folder that has an unnamed file

**Found by.** A model-run test of the feed in private copies.

**How it showed.** With `*/*/flood-*.h5`, output in `out/a` was not found if `out` also had an unnamed `notes.txt`. The study stopped.

**Cause.** To list such a folder passes for the solver's use of it, so the feed kept out.

**Fix.** It takes the names from the user's original, and goes on in those that the copy has. A folder in which the run has made something is listed as before.

**Cost.** A listing of the original at each look.

**Test.** `test_a_wildcard_finds_output_below_an_unnamed_file`, in `tests/system/test_feed_dead_ends.py`.
