# A dry cell's stand-in is interpolated

**How it showed.** A level had `missing = -9999`. A cell was dry at 9.01 s, and 250 at 10.01. Its map at 10 s had 147.51.

**Found by.** A model-run tester of the clients.

**Cause.** `send_at` took the stand-in for a value.

**Mend.** A step beside such a send takes the nearer of the two. A `missing` of 0 is still interpolated, since a depth does pass through it.

**Test.** `test_a_dry_cells_stand_in_is_not_interpolated`, in `tests/reported/test_clients.py`.
