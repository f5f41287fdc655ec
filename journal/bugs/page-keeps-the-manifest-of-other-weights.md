# The page kept the manifest of the former weights

**How it showed.** With a change from the baseline, and other weights chosen, the caption had 2 runs while the manifest showed and saved the former 3.

**Found by.** A model-run test of the page.

**Cause.** The panel was redrawn only for another epoch, scenario or baseline. The weights also decide which runs have a partner.

**Fix.** It is redrawn whenever other runs are left out.

**Cost.** None.

**Test.** `test_the_manifest_of_a_change_is_that_of_the_chosen_weights`, in `tests/reported/test_live_page.py`.
