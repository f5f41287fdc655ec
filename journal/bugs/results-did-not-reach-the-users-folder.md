# Results did not reach the user's folder, and the study ended well

**How it showed.** In four ways, each with the exit code 0 and no word in the report:

- The study's disk was full for three seconds while three runs exited. Their results stayed in hidden folders.
- A script's `cp -a` made its copy of a listed folder read-only. No result arrived.
- The project was on another disk than the study, and a power cut took a result from both.
- Slurm killed a background process that was writing a result, and the half file was moved as if it were whole.

**Found by.** A model's test of 0.6.0.

**Cause.** A collection's error was only logged. A move to another disk deleted its source before the new name was synced. And only the local scheduler knew of a job's leftovers.

**Fix.** A collection that fails keeps its record, and is tried again with each later one and at the end. Whatever is left then goes in the report, and the study exits with 1.
One result's failure holds up no other, and no failure to tidy holds up any. Each result and its folder are synced before the record goes.
Under Slurm the job's watcher waits up to 10 s for leftovers that have files open for writing, and those that are still open then are held back and reported.

A name that is taken is no failure, since runs often write scratch files of one name. Nor is a read-only folder of inputs, in which the run could not have written by hand.

**Cost.** One sync for each result and each of their folders, on the collector's threads. A run without results pays nothing. Under Slurm, a job that leaves a monitor writing a file lasts 10 s longer.

**Tests.** `tests/system/test_collection.py` and `tests/audit/test_results_and_power_cuts.py`.
