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
| Linked | It stopped where it had said it would. Every MPI rank calls `finish`, after the same sends at the very same times. No field has a step missing at a time that another has reached. |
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
| Wrap the solver's handlers | Chosen at first, and [since removed](#no-signal-is-watched). Only for studies with `after_end`. A short run is refused if any MPI rank was told to stop. A whole one counts. |

Each send looked for new handlers, by seven system calls. From Python, a send of 2,000 cells took 7.3 to 7.5 µs with `after_end`, and 4.5 to 5.0 without (medians of 20,000, in three alternating pairs).

Three more wrong runs counted, and are now refused: a field that was sent by time and stopped maps before the others; a short run of files without times that lacked
a middle one; and NaN in the feed's `where(h > 0.01, h, 0)`, which became dry land.

## The run must say where it ends

That left two wrong answers: [a signal before `attach`](bugs/a-signal-before-attach-makes-a-short-run.md), and [a finish followed by a continue code](bugs/a-run-that-finishes-and-asks-to-be-continued-counts.md).
A `break` at a limit on the clock was a third, which only the guide warned of. All had one cause. `finish` follows the loop, whatever ended that. It had been safe there while steps were counted,
so adding `after_end` to a study made a sound solver unsound.

| Option | Verdict, by argument |
|---|---|
| Watch from when the library is loaded | The handler is set later, and the kernel keeps no record of a signal that was handled. |
| Replace `sigaction` | It would be in every solver's process, and Python loads the library too late. |
| Refuse a run of one or two sends | Some are true, and a solver may look at its flag only every tenth step. |
| Count a short run after its job's exit | `finish` would have to report success before the run counts, which is the one thing it promises. A solver started by hand has no launcher. |
| Confirm each by one more job | One without checkpoints is computed twice, and one that stops after a fixed number of steps confirms itself. |
| Ask for the end only if there is a handler or a continue code | Runtimes and MPI libraries set handlers, so the same solver would pass on one cluster and fail on the next. |
| **Every short run gives its last step or time, before it sends that** | Chosen. It costs one line, and needs no knowledge of why a loop was left. |

We had rejected both halves of this, above. But a call that is refused after the last send cannot be written after the loop. And a run that ends when the water has drained does know that one send ahead,
since it judges the values that it is about to send. A run that goes on past its end has none until it gives another. The end is part of a save.

The feed learns of a good end only after its last send, from `--ended`. It and the OpenFOAM object have their own evidence, and use `quorra_declare_ended`.

What is left is a solver that gives a false end, or writes the text of `--ended` when it was cut short. Up to the acknowledgment, its calls are those of a true short run, so no design in which `finish` acknowledges can refuse
only one of them. A continue code after such a run still stops the study.

`ends_at` took 0.1 µs from C++ and Fortran, and 1.4 to 2.0 µs from Python, on 2,000 and on 4,000,000 cells (means of 20,000 calls in one process, one trial each, on a busy machine).

## No signal is watched

The wrappers were at first kept beside `ends_at`, in case a solver answered a signal by lowering its end. They could not keep that promise: they missed `sigtimedwait`, a handler that is in place only
while the solver computes, and one signal in 150 under Python with MPI. They also refused sound runs, such as one that takes USR1 as an order to write a checkpoint, and goes on to its end.
So the wrappers are gone, and the library imports no `sigaction`.

The watcher's mark went with them, but [the feed needs it](bugs/a-trapped-signal-lets-a-cut-run-be-fed.md), and it is back for the feed alone.
A solver that a stop file or its own clock has stopped still counts, if it writes the text of `--ended`. The text should name the run's end, such as its last time.

[A seeded test](../tests/system/test_cut_runs.py) stops solvers in four languages. Working out its cases showed three more ways for a cut run to count:

| The cut run | The rule |
|---|---|
| It stopped between two fields' sends of its last time. | A field that was sent at each of the named field's other times must have the last. |
| It was far shorter than a step, so any stop was within a thousandth of a step of its end. | It may also miss its end by at most a thousandth of its own length. |
| It lacked steps of a field that cannot be compared with the named one. | Each field has its own end, and such a field must be given one. |

A tester found [two more](bugs/a-cut-run-passes-for-having-reached-its-end.md), in studies that keep only peaks.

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

## A second look at `ends_at`

A tester who had not written it moved the end across resumes, let MPI ranks disagree on it, sent by time to derived fields alone, and stopped a fed solver gracefully. Those held.
But a run that named a step of a coarse field counted wherever its finer fields stopped before the next such step. No short field may now go beyond the named step's time.
