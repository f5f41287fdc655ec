# An extension could stall a study for memory

**How it showed.** By reading. A study of 20 runs keeps 88 bytes a series, and needs about 1,000 once it is extended to 4,000. `quorra extend` checked nothing, and a count never shrinks.
A larger `runs.count` in the file was checked, but the ranks then counted that planned growth as overflow. With `error = 0` the plan was also 3.5 times too large.

**Found by.** Someone reading the code. Who it was is not recorded.

**Cause.** Overflow is measured from the slots with which a study began, and neither the budget nor the route knew of growth.

**Fix.** The route refuses a count whose growth and overflow exceed a rank's budget. The budget includes the growth up to the file's count. The plan allows no more markers than runs.

**Test.** `test_an_extension_is_refused_unless_it_has_the_memory_to_keep_the_error`.
