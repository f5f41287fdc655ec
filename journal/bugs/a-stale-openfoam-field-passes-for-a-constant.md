# A stale OpenFOAM field passes for a constant

**How it showed.** A study had one step, and Quorra's entry executed only then. A `vorticity` that was several time steps old counted. So did one whose `timeEnd` let it execute only once.

**Found by.** A model-run test of the connectors.

**Cause.** A result that had not changed since Quorra's first turn was taken for a constant. That turn may be the very moment of sending.

**Fix.** The start is now the function object's construction. It lasts until the first turn only for a field that was read from a file, or if that turn was in the first time step and no function object has passed its `timeEnd`.

**Cost.** A constant that a `coded` function object makes once is refused, if Quorra's entry skips the first time step or another has stopped. Assign it at each step.

**Test.** `test_only_a_constant_passes_for_one`, in `tests/system/test_openfoam.py`.
