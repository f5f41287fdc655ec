# OpenFOAM's steps were labelled with times that they did not have

**How it showed.** A field with the times 0.05 and 0.1 was sent at 0.1 and 0.2. A run with another `writeInterval`, or
that had restarted, counted with its steps shifted.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The library did not know the study's times, so the function object never compared its own with them.

**Fix.** The study's directory records them, and the new call `quorra_field_times` gives them. Each field is sent at its
own, and a solver that passes one without an output is stopped. Without such times, a run that resumes from its latest
time is refused.

**Cost.** The definition and the roster's copy of it have a further member. A study whose `[time]` is not on the
solver's clock must now be corrected.

**Test.** `test_an_openfoam_field_is_sent_at_the_times_that_its_maps_show` and
`test_only_the_solver_sends_and_only_at_the_studys_times`, in `tests/system/test_openfoam_mistakes.py`.
