# Cancellations and interruptions were charged to runs

**Found by:** model-run tests of the launcher, and of stopping and resuming.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Continued runs failed after eleven cancelled jobs, though each job took them further. | Each such loss was doubtful. | With `continue_codes`, an attempt that got further is in no doubt. `max_continuations` bounds those. | `Packing.AnAttemptThatGotFurther…` |
| A solver that handles SIGTERM lost an attempt to `scancel`. | Its report came before the launcher's stop, which excused only open attempts. | A stop also excuses those that have only just failed. | `Packing.AStopExcusesASolver…` |
| After Ctrl-C and a mend of the solver, 18 of 24 runs counted. | Only the runs that the last launcher had started got their attempts back. | If no run has ever counted, all do. | `Packing.ABrokenSolversRuns…` |
| A solver that ended before its launcher got the signal was charged. | The launcher forgot the job at once, and a stop excuses only those that it knows. | A failed job is kept for half a second, or for 5 s if SIGTERM ended it. A stop excuses all that are kept. | `Packing.AStopExcusesASolverThatHasEnded…` |

**Cost.** A solver that fails by itself just before a stop is excused too. A failed run holds its place, and waits for its next attempt, that much longer.

**What is left.** An attempt is still charged if the launcher's signal comes later than that. A streak that follows counted runs is still known only to one launcher.
