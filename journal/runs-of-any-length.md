# Runs of any length

## The problem

In a trial with ANUGA, a storm that ended after 22 of 30 steps was refused, even if only its peak was kept. And a peak could be taken only
at the study's steps. But the count of steps was also what told a finished run from a broken one, so something had to take its place.

## What was chosen

**After the end, the library sends the missing steps itself,** from `after_end`. So the servers, the ledger and the commit protocol are
unchanged, and each derived field, expression and total follows from one rule. The cost is that a short run sends as much as a whole one.
Leaving those steps out was not built: each step would have its own manifest.

**A kept field may be sent by time too.** Allowing that only with `keep = false` would be simpler, but a user who wants both the maps and the true
peak would have to send the depth under two names. Interpolating costs one copy for each send.

**Times are in the units of `[time]`,** although the older `quorra_field_times` gives seconds. If a study is in hours, a solver that wrongly
sends seconds overshoots, which an arrival time refuses. Under the other rule, one that wrongly sends hours would look like a very short run.

## Telling an end from a crash

| Solver | The evidence |
|---|---|
| Linked | Every MPI rank calls `finish`, after the same sends at the very same times. No field has a step missing at a time that another has reached. |
| Through the feed | Exit code 0, nothing left working, and `--ended`. The code alone will not do: Fortran's `STOP` gives 0. The files must also begin at the study's first time, since no count now shows an extra initial state. |
| OpenFOAM | It reached the `endTime` that it began with. A guard against divergence lowers that, and then ends in the usual way. |

## What a tester who had not written it found

A solver that caught SIGTERM, as at a time limit, left its loop and called `finish`. It counted as a short run.

| Option | Verdict, by argument |
|---|---|
| A separate call for an early end | It would be written after the same loop, and be reached in the same way. |
| State each run's end beforehand | A run that ends when the water has drained does not know it. |
| Refuse short runs from a process that has a handler | PETSc, Intel's Fortran and Python all have one. |
| Let the launcher judge | The servers acknowledge a run before any scheduler has been asked, and there may be no launcher. |
| **Wrap the solver's handlers** | Chosen, only for studies with `after_end`. A short run is refused if any MPI rank was told to stop. A whole one counts. |

Each send looks for new handlers, by seven system calls. From Python, a send of 2,000 cells took 7.3 to 7.5 µs with `after_end`, and 4.5 to 5.0 without (medians of 20,000, in three alternating pairs).
Each handler has its own wrapper, since a single one would call itself for ever through a solver that chains to
the handler that it found. A signal before `attach` is seen only by [the job's watcher](job-watcher.md). A solver that stops itself by the clock, or by `break` in Python's
`with`, and then finishes, has said that it ended well.

Three more wrong runs counted, and are now refused: a field that was sent by time and stopped maps before the others; a short run of files without times that lacked
a middle one; and NaN in the feed's `where(h > 0.01, h, 0)`, which became dry land.

## Wrong guesses

- A run first had to come within a millionth of the study's span to reach a step. Float32 clocks of 900 to 1,500 sums missed by up to 15 millionths,
  so such a run's last map would have had the value of `after_end`. Widening the tolerance for every send would spoil the interpolation.
  Now only the first and the last send stand for a step that is within a thousandth of a step.
- `--ended` first took any file in the work directory. When files are fed afterwards, that could be a trial's log among the inputs. It must now be newer than the attempt.

## What it costs

Microseconds for one step of all the sent fields, from [experiments/workings](../experiments/workings/measure.py). Each is the median of 100 steps (in Fortran, the mean)
of one trial, with one process, on a busy Zen 5.

| | 2,000 cells | 4,000,000 cells |
|---|---|---|
| A peak, by step, from C++ | 1.1 | 3,020 |
| By time: C++, Fortran, Python | 1.0, 1.4, 6.5 | 3,520, 3,790, 2,960 |
| `time_above`: by step, by time | 1.4, 1.8 | 3,170, 5,480 |
| `at_peak`, with its two fields: by step, by time | 2.5, 2.3 | 20,200, 20,000 |

A peak by step did not get slower. In six runs of each, in three alternating pairs of studies, it took 1.4 to 2.1 and 3,370 to 8,860 in 0.4.0, and now 0.7 to 1.0 and 2,670 to 3,750.

Eight ANUGA runs of 636 to 1,680 s, in a study of 1,800 s, were sent every 25 s, once linked and once from their own `.sww` files. Depths, peaks, arrival times,
peak hazards, speeds at the peak, volumes and flooded areas all agreed with NumPy to 6e-8, which is float32's rounding.

## Left as it is

A run's progress is its count of sends, so one that sends by time [shows 100% too soon](bugs/progress-by-time-is-full-too-soon.md).
