# One damaged file hung or crashed an import, and ordinary files and pools were refused

**Found by.** A model's test of 0.6.0.

| How it showed | Cause | Fix |
|---|---|---|
| One flipped bit made HDF5 loop for ever. In the first file, it crashed the import. | A reader had no limit, and the sampled files were read in the main process. | Only workers open files. Each step may take 10 s of processor time, and more if it is large. |
| After a worker was killed, the program never exited. | Python's pool does not end its workers if a future is cancelled while it breaks. | None is cancelled then. |
| An import stopped a `quorra run` that had joined its servers. | Only a killed import gave them up. | Any other start takes the import's mark away. |
| Ten samples that always fail kept new ones from being run. | Each call began as if no run had counted. | It looks at the study. |
| Dask never tried a call again, and an MPI pool's footprints were refused. | The calls were equal, and declared no footprint. | Each has a random argument, and declares it. |
| A window of one row was refused, and so was a grid in single precision. | An axis of one cell lost its coordinate, and rounding was not allowed for. | Both are kept. |
| A solver's own Python was chosen, though only the system's could read the files. | It was tried only for NumPy. | It is tried for the packages that the files' suffixes need. |
| A date with a remark or an unsigned zone, a GIS's `.aux.xml`, and an accent under an ASCII locale each stopped an import. | | The date is written as the feed read it. Files in no solver's format are passed over. Tables are UTF-8. |

**Tests.** `tests/system/test_import_faults.py`, and `test_times_that_are_a_little_late_stay_where_they_are_with_their_date` in `test_import_agreement.py`.
