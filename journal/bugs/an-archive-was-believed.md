# An archive was believed, and long texts overflowed the stack

**Found by** a model's test of 0.6.0.

| How it showed | Cause | Mend |
|---|---|---|
| An archive that was edited and sealed again corrupted the heap, or put a formula in a CSV file. | The seal has no key, and NetCDF fills a buffer by the variable's own type and shape. | Every read checks the type and the dimensions. `archive/checks.cpp` checks the description, and the mesh gets the checks of a mesh file. |
| Exports from an archive of step 2 called it step 0. | The archive's fields have one step, and nothing said which. | The description has each field's `first_step`. For an older archive, a field that is not derived is taken to have the file's step. |
| An archive refused the table of a total. | A table could only be of gauges. | It has the statistics that the archive has. |
| 100,000 spaces in a name or in units, or as many dots in a key, ended in a segmentation fault. | `std::regex` and the TOML parser recurse. | Names are escaped by a loop. Units of time may have 500 letters, and a key 32 dots. |

The archives' fuzzer changes one member of the description at a time, and runs the program. libFuzzer would spend nearly all its tries on bytes that HDF5 or the JSON parser refuses.

**Not covered.** NetCDF and HDF5 themselves are trusted to parse a hostile file.

**Tests.** `tests/system/test_edited_archives.py`, `test_archive.py`, and `StudyFile.VeryLongKeysAndUnitsDoNotOverflowTheStack`.
