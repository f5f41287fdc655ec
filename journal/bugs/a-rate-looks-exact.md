# An annual rate at an unlisted threshold looked exact

**How it showed.** The page gave 0.13146 a year where the true rate was 0.10787, with no bounds. The dataset had none either.

**Found by.** A model's test of 0.6.0.

**Cause.** The servers had the bounds, but neither the page nor the list of variables asked for them.

**Fix.** The dataset has `_rate_lower` and `_rate_upper`. The page gives them under the pointer, and the greatest doubt in the caption. A field that already has such a name keeps it, so that its study still opens.

**Cost.** Two more maps for each threshold of a field with rates.

**Test.** `test_a_rate_has_bounds`, in `tests/system/test_page_saved.py`.
