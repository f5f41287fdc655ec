# What an earlier release made was not called that

**How it showed.** An invitation of 0.3.0 was said not to be whole, with the advice to make another, which failed alike.
The Python package, with the library of 0.3.0, raised an `AttributeError`.

**Found by.** A developer, who gave each of 0.3.0 and 0.4.0 the other's studies, invitations and library. Both refused
the other's studies, stopped or up, and changed no file.

**Cause.** Neither place looked for another version.

**Fix.** Both say so, and name the remedy.

**Cost.** None.

**Test.** `tests/system/test_other_versions.py`.
