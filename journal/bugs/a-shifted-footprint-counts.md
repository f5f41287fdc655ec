# A footprint that was one cell off counted

**Found by** a model's test of 0.6.0.

**How it showed.** On a grid of 2,000 by 2,000 cells in map coordinates, a footprint whose ids counted from 1 was mapped one cell to the east, although it gave its centres. On 10,000 by 10,000 cells, four columns went unnoticed.

**Cause.** The centres were held to the tolerance of the whole mesh's fingerprint. That allows for a file of six digits, which there is several cells.

**Fix.** A footprint gets half a cell, and a float's rounding. Nodes have no width, and a fine part of a mesh has less than the mean, so a footprint is also refused if its centres fit the ids before its own far better.

**Cost.** The study's coordinates are broadcast twice at such an attach. A mesh file of too few digits to tell its cells apart no longer passes.

**Test.** `test_on_a_large_grid_in_map_coordinates_they_may_be_off_by_only_half_a_cell`.
