# Earlier results become inputs

**How it showed.** After `cp -r` of a project, or with its case as a template, a run appended to a trial's result, and counted with the trial's value.

**Found by.** Model-run tests of the known issues and of restoring.

**Cause.** A result was known by its time, and templates ignored the lists.

**Mend.** A list has each result's digest, and templates leave results out. So `touch` no longer makes an input of one: `links` must name it.

**Test.** Each report's own, in `tests/reported/test_restore.py` and `tests/reported/test_missed_inputs.py`.
