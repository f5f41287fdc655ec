# The nearest run could flood other ground than the map

**How it showed.** One run of 21 alone flooded 90 of 100 cells, and had the median level in the river. `--nearest` named it for the median map, and said that it differed by 0.

**Found by.** A second reading, and a small study.

**Cause.** A dry mark counted as the mildest number that any run had in the cell. So a cell that only one run wets was left out, and the mildest of several such runs paid nothing there. The same held for a time that never comes.

**Fix.** A cell that is wet in the run and dry in the map, or the reverse, also adds the mean square difference of all the runs. That price is a convention, since no distance leads from a level to dry ground. A depth of 0 is a number, and is not affected.

**Test.** `test_a_run_that_alone_floods_the_town_is_not_near_the_median`, in `tests/system/test_single_runs.py`.
