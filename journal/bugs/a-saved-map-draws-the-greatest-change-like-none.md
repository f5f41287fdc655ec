# A saved map drew the greatest change like none, and lost its caveats

**How it showed.** In a saved page, or under `quorra view maps.nc`:

- Ground that a levee newly flooded was white, beside the near-white of no change. Means, chances and rates lost the colour of dry ground.
- A 100-year map of a half-finished study did not say that a rate was missing, or that runs were withdrawn. No saved picture had the maps' `warning`, and the live page did not show it.
- The caption of a change counted runs whose partner was withdrawn.
- A chance read 0.66667, the page opened on the first map by name, a changed address did nothing, and a page of one step did not name it.
- An expression of the peak depth called its zeros dry. Its description had its input's derivation, which it now leaves out.

**Found by.** A model's test of 0.6.0.

**Cause.** `web/page/saved` had its own copy of the rules for a cell's kind, the colour bar and the caption. Only the live copy had been mended.

**Fix.** The saved page makes the live page's frames, from a stand-in for `/v1/maps`. A compared field with a dry mark has two more variables, which tell which way a change of unknown size goes. An archive of 0.6.0 lacks them, so such a cell is newly wet only if its scenario is never dry, newly dry if it always is, and else partly dry. A picture has the warning below its figure.

**What failed.** The first version said that withdrawn runs were still in a kept field's map. A flat file's description said whether the file had the runs' values, and not whether the study kept them.

**Cost.** A page of one chosen map has up to four more, unless it is a plain percentile or level. The live page's modules add about 46 kB to every page. A page of one map of a change, on 9,600 cells, grew from 155 kB to 205 kB.

**Test.** `tests/system/test_page_saved.py`, which opens twelve maps live, from an archive and saved, and compares the readouts, colours, keys, captions and warnings.
