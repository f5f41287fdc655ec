# The report took a fed solver's computing for its start

**How it showed.** For ANUGA under `quorra feed`, the report said that 5.8% of the cores' time went to computing.

**Cause.** Only the time after attaching counted as computing. The feed attaches with the first whole step, which for a solver that writes one file is at its end.

**Fix.** For a run that the feed sends, the time before attaching is computing. That includes the solver's own start, which nothing outside it can tell apart.

**Test.** `CoreTime.AFedSolverComputesBeforeItAttaches`.
