# The page drew a dry mark as a level

**How it showed.** For a stage with `missing = -9999`, the colour bar ran from -10000 to 1000, so all water had one colour. The readout, the bands and the
intervals gave -9999 as a level. In a map of the change from a baseline, cells that only one design wets were white, like no change.

**Cause.** Only the spread and the change since an epoch knew of the mark. The servers give a change of unknown size as NaN, which the page left unpainted.
The convergence curve took differences between the mark and levels too.

**Fix.** `cell_values.js` gives each cell a kind: ordinary, dry, partly dry, newly wet or newly dry. Only ordinary cells and zeros choose the colour bar. The cell's
panel and its saved runs write "dry". The convergence curve leaves out series that have the mark.

A NaN does not say whether it is a rise or a fall. The page asks for the share or rate of changes above 0 as well, which settles that. `/v1/study` now gives
`dry_ranks_as`, which says whether a rise goes from dry ground or to it. Giving such a change as an infinite bound would have altered maps that programs read.

**Test.** `tests/system/test_page_dry_ground.py`, for low and high marks in both precisions.
