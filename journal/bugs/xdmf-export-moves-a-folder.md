# An XDMF export moved a folder of its name away

**How it showed.** `quorra export d.xmf` succeeded, and the user's folder `d.xmf` had silently become `d.xmf.ba61b1ac.old`. No release had this.

**Found by.** A model-run test of replacing exports.

**Cause.** Whatever had the name was set aside as an earlier export.

**Fix.** A folder is refused, as it is for the other formats.

**Test.** `test_an_export_takes_the_place_of_no_folder`, in `tests/system/test_current_results.py`.
