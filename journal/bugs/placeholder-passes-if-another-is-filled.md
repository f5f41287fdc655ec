# A placeholder reaches the solver unfilled

**How it showed.** Runs counted with 0. A template had a parameter's former name, a file in `links` had a placeholder, or a template in UTF-16 was read on a machine without glibc's converters.

**Found by.** Model-run tests of the launcher, of its known issues, and of its surroundings.

**Cause.** The first two were refused only if some parameter had no placeholder anywhere. `iconv` loads UTF-16 from a module.

**Mend.** An unknown name that is a setting's whole value is refused, as is a parameter's placeholder in a named file of data. Quorra converts UTF-16 itself.

**Test.** Each report's own, in `tests/reported/test_launcher.py`, `test_missed_inputs.py` and `test_outside.py`.
