# The page's *Change* said "never" where the water now arrives

**How it showed.** A cell whose arrival time was "never" at the earlier epoch, and is finite now, was grey and read
"never".

**Found by.** A tester of the solver's side.

**Cause.** Any value that was not finite and rested on a "never" was shown as that, whatever its sign.

**Fix.** Such a cell has the colour of the greatest decrease, and reads "comes now, and did not then".

**Cost.** None.

**Test.** `test_change_does_not_say_never_where_the_water_now_arrives`, in `tests/system/test_page.py`.
