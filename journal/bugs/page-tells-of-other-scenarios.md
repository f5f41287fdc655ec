# The page's manifest, captions and bounds were not its map's

**How it showed.** A map of 59 runs had a manifest of 178, and a caption with other scenarios' withdrawn runs. The hazard table rounded bounds
inwards. A share of the events read as an annual chance. The page opened on an arrival time.

**Found by.** A model-run test of the page in a browser.

**Cause.** Those parts were written before scenarios and weights, and took the study's lists for the map's.

**Fix.** A frame has only its own scenario's runs, less the unpaired in a change. Saved manifests and pictures, and the cell's panel, name the
scenario. Bounds are rounded outwards. The page opens on a field for which high is worse, if one has rates.

**Test.** `tests/system/test_page_scenarios.py`, and the last test of `tests/system/test_low_hazards.py`.
