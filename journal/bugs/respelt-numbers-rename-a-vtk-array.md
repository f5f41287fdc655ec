# Respelling numbers renamed an array of VTK's

**How it showed.** In a text file, an array called `Inf` or `H0.5-100` could not be found. Its values could be sent for another's, called
`inf`, and two arrays of one name crashed VTK's reader of XML.

**Found by.** A developer, following a lead of a tester of the clients.

**Cause.** The feed respells Fortran's numbers all through the text, in names too.

**Fix.** The names in tags, and a legacy file's lines that declare arrays, are put back as they were.

**Cost.** Two more passes over a file that needs respelling.

**Test.** `test_no_array_takes_anothers_name_as_numbers_are_respelt`, in `tests/system/test_feed_formats.py`.
