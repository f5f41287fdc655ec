# The feed respelt a name that ended in `Inf`

**How it showed.** A legacy VTK file in text was refused: it "has no array 'CumInf'". Inline base64 that ended so was changed too.

**Found by.** A tester who tried to break [the earlier fix](fortran-exponent-shifts-cells-of-text-vtk.md).

**Cause.** `Inf` was respelt for VTK wherever a word ended in it.

**Fix.** It must be a word of its own, or joined by its sign to the number before.

**Cost.** None.

**Test.** `test_a_name_that_ends_like_an_infinity_is_not_respelt` and the next, in `tests/system/test_feed_formats.py`.
