# `quorra feed --delete` deleted the solver's inputs

**How it showed.** Each step's XDMF file also showed the bed, from a folder that all the runs shared. Fed afterwards
with `--delete`, the first run deleted the only copy of the terrain.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** An input was told from an output only by being older than the solver. Without a command there is no such
time, so everything was an output.

**Fix.** Without a command, a file is deleted only if its values were sent, it is really in the work directory, no two
steps show the same array from it, and the run counts. Before, a run that was refused halfway had also lost its first
steps. No file is deleted while another pattern has yet to read it.

A new time is not enough, since a solver may write to its inputs: with a command, the file must not have been there
before, and must really be below the work directory or its step's folder.

**Cost.** Files that are fed afterwards stay if they are outside the work directory, or if nothing in them was sent.

**Test.** `test_delete_leaves_the_solvers_inputs_alone`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
