# An import counted a file again that was saved under another name

**How it showed.** `flood.nc` was imported, and then compressed to `flood-small.nc`. The next import counted that as a further run.

**Cause.** A file was known by its path, its name or its bytes, and all three had changed.

**Mend.** The record also has a digest of the fields' arrays, in single precision. A file with an earlier one's values is left out, and the message offers `--as-new`, unless the file has its own row of the table.
It is not taken for the earlier run in silence, because two runs that stay dry have the same values too. A file with another name and other values is another run.

The values are read before a file gets its id, which takes 4.5 ms of CPU for a run of 1,920 cells and 31 steps, and 8 ms for one of 25,600 cells and 20 steps (means of 50, cached). To take the digest while sending would be cheaper, but the file then has a row in the study's table, and would stay there as a failed run. A digest of a few steps would ask about every two floods that differ only in the others.

**Test.** `test_a_run_that_is_saved_again_under_another_name_is_asked_about` and `test_a_file_with_an_earlier_ones_values`, in `tests/system/test_import.py`.
