# The feed took an infinity for a dry cell, or for a time

**How it showed.** With a `valid_range`, the `inf` of a solver that had diverged counted as `missing`. A last time of `inf` passed, if it had no units, and in a preview with `@times`.
A legacy VTK file in text was refused for an `inf` in an array that was not sent. VTK's reader of XML crashed if `inf` or `nan` stood right before an array's closing tag.

**Found by.** A model-run trial of infinities in each place of a file.

**Cause.** An infinity is outside every range, and later than every time. VTK reads only some spellings, in some places.

**Fix.** A range makes only finite values missing, and a time must be finite. Every spelling is rewritten for VTK, with a stand-in for its legacy reader, as NaN has.

**Cost.** A solver that marks dry cells by an infinity must name it as the fill value.

**Tests.** `tests/system/test_feed_infinities.py`.
