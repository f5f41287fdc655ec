# A feed without a command sent another run's file

**How it showed.** Two runs' solvers wrote `/tmp/out.h5`, and each then called `quorra feed`. The first counted with the second's values.

**Found by.** Not recorded.

**Cause.** The feed locks a path only for a solver that it starts. Outside the study file's folder, it asked nothing about the others.

**Fix.** A file does not say who wrote it, so the feed now sends only those that no other run can be seen to share:
[the guide](../../docs/guide/solver-files.md#feeding-files-afterwards) has the places. It looks among this machine's processes for another run, or a twin of its
own script. It leaves a note in `locks/` of what it sent, or of the rival that it found, for the next feed from that folder. `--own-files` overrules it.

**Cost.** A loop by hand that reuses a path outside the current folder, or on a network file system, needs `--own-files`: to the feed it looks just like
the mistake. So do runs at once in one folder, whose files' names have neither the run's number nor a parameter of its own.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
