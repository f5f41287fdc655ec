# Python could not read a gauge with the largest double

**How it showed.** Loading the dataset said that the answer was malformed.

**Found by.** A model-run test of the maps' numbers.

**Cause.** The reader took numbers only up to 1e308.

**Fix.** It takes every finite one.

**Test.** `test_python_reads_a_gauge_that_has_the_largest_double`, in `tests/reported/test_numbers.py`.

**Cost.** None.
