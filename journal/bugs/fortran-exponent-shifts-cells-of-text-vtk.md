# One Fortran exponent shifted the cells of a VTK file in text

**How it showed.** A depth of 1e-100, which Fortran writes as `1.0000000-100`, counted as 1 and -100, and every later cell had its
neighbour's value.

**Found by.** A tester of the clients.

**Cause.** VTK's XML reader takes the numbers that it needs, and says nothing of any that are left.

**Fix.** The feed gives VTK a copy with such exponents, and those with `D`, spelt plainly. It refuses an array that it is to send if that
has too many numbers, or a word that is none.
A binary array whose header counts too many is refused too. XDMF's times, which were refused if spelt so, are read in the same way.

**Cost.** XML files are read twice, and the arrays in text that are sent are parsed twice.

**Test.** `test_fortrans_numbers_in_text_keep_their_cells` and the next, in `tests/system/test_feed_formats.py`.
