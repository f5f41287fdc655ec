# Files named like `dam2d-0001.vtu` were fed in reverse

**How it showed.** Every run counted with its steps reversed. `case1.10.vtu` also came before `case1.9.vtu`.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Digits were read in one way only, by which `2d-0001` is the Fortran number 0.2.

**Fix.** `order.py` reads the names as reals, as decimals and as counts, and drops a reading that no format could have
written. It prefers the one whose number begins at the pattern's wildcard, and otherwise the one in whose order the
files were written. If that leaves two orders, or the files' times bear out another, such as a date with its day first,
the run is refused. The times that the files hold must also rise, and keep the intervals of the study's `[time]`.

**Cost.** A study whose `[time]` contradicts its files is now refused. So are three or more copies that were made in
exactly the reverse order.

**Test.** `test_steps_keep_their_order_whatever_precedes_their_numbers`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.

**Further cases.** `run3e-*` with times such as `5.000e-02` was still misread, and `0.000` before `0.1000` was refused. A
pattern's fixed text that ends in a hyphen is now left out of the numbers, and a zero says nothing of their width.
