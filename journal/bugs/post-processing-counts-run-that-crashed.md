# `-postProcess` made a steady OpenFOAM run that had crashed count

**How it showed.** A script ran `simpleFoam -postProcess` after the solver had diverged. The run counted with its
initial conditions. `potentialFoam` could likewise count in the solver's stead.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Every program that reads `controlDict` loads the function object, which sent whatever it found when that
program ended.

**Fix.** It does nothing, and does not attach, unless its program has advanced the time and is not post-processing. That
also keeps such programs from spoiling a transient run.

**Cost.** It keeps a copy of the first centres, 24 bytes for each cell and boundary face. A mistake in its settings
shows after the first time step, and not before.

**Test.** `test_a_steady_openfoam_run_that_crashed_is_not_counted_by_post_processing` and
`test_only_the_solver_sends_and_only_at_the_studys_times`, in `tests/system/test_openfoam_mistakes.py`.
