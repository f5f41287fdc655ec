# A grid's pieces with halos were refused

**How it showed.** A `.pvti` with ghost cells was said to have too few values.

**Found by.** Not recorded.

**Cause.** VTK lays each piece over those before it, so a halo hid its owner's cells, which were then left out.

**Fix.** The feed lays each piece's own cells over the result again.

**Cost.** Such pieces are read twice.

**Test.** `test_the_pieces_of_a_grid_give_their_owners_values`, in `tests/system/test_feed_formats.py`.
