# A write after `finish` reaches the original

**How it showed.** A script cleared `$OUT`, which was `../results`, after its solver had ended. That deleted a file of the user's, and three of four runs' results.

**Found by.** A model-run test of ordinary use.

**Cause.** `finish` turned each dead end into a link to its original.

**Mend.** It becomes an empty folder of the attempt's own, whose new files are collected. Small files near the script are copied. A place outside the study file's folder that a text spells is copied from the start, up to 20,000 entries in place of 2,000, and an environment there is linked.

**Test.** In `tests/system/test_private_copies.py`: `test_what_a_run_does_after_its_finish_harms_no_original`, and the one after it.

**Cost and limits.** A folder that nothing spells, and that is read only after `finish`, is empty, so it must be listed in `links`. To copy every place at `finish` has no bound, and the run cannot be repeated, since it has counted.
