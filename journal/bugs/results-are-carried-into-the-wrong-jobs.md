# Earlier jobs' results are carried into the wrong jobs

**How it showed.** A run that began afresh found a file that a kill had cut, and counted with it. Continued runs lost their earlier results if those lay outside the project, or if the solver had an option `--field`. One called `solver.log` was taken for Quorra's own, which is only at the top.

**Found by.** A model-run test of continued runs.

**Cause.** The library's own notes passed for a checkpoint. An outside path led to the new attempt's tree. The word `--field` passed for `quorra feed`.

**Mend.** Results are carried only if the restart folder has a save or a file of the solver's. Paths are taken from the earlier tree. A fed run is denied only the files with the suffixes that it feeds, or all if its text does not spell those.

**Test.** `tests/system/test_carried_results.py`.
