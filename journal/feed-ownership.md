# Whose output a file is

**The problem.** A file does not say who wrote it, so `quorra feed` could send one run's values as another's. 0.4.0 guessed, in 647 lines: from numbers
in the path, the shape of `mktemp`'s names, the text of the runs' scripts, other processes' environments, and notes that earlier feeds had left. Each
mend bred the next: [a shared file was sent](bugs/feed-afterwards-sends-another-runs-file.md), then [a shared name passed for a run's
own](bugs/shared-path-passes-for-a-runs-own.md), then [sound scripts were refused](bugs/feed-refuses-jobs-that-each-use-mktemp.md). One case had no
mend at all: every solver writes `flow_0000.h5`, and run 0 sends what run 1 wrote.

| Option | Why not, or why |
|---|---|
| Keep the guesses, and warn in `maps.nc` when one decided | The map would still be wrong. |
| Take the current folder for a run's own, when no launcher made it | Two jobs of `xargs -P` share it, and only a guess about processes can tell. |
| Take a path that has the run's number | That is the case with no mend. |
| **Take the work directory, a path in which `{run}` was written, or the user's word** | Chosen. No other run is given those paths. |

The first three were rejected by argument; the second and third are what 0.4.0 did.

**`{run}` must have been written.** The feed fills it in itself, so a script needs no `$QUORRA_RUN`. Where the launcher has filled it in already, the feed finds
that `--field` in the study's command or templates. The file's real path must begin as the pattern does, up to the number. A `{run}` beside a wildcard names
nothing, since `out-1*` matches run 10's files. A hard link leaves the work directory as surely as a symbolic one, so all of a file's names must be in it.

**Old files.** Under the launcher, a file is output only if it was modified since the work directory was made. The launcher's copies keep their originals' times, so one
comparison covers templates, other inputs and a dead attempt's files. 0.4.0 let a wholly old series pass, as an archive. But that is also what a dead attempt leaves to
a solver that then writes nothing. So it passes only if the feed is the launcher's whole command, which leaves no solver to have failed. The first of several steps may be old,
as an initial state. Without the launcher nothing says when the attempt began, and only [the order of writing](feed-order.md) can show an old ending.

**With a command,** the feed locks each pattern before it starts the solver. The pieces and arrays to which those files refer may have any names, so it also marks their
folder, and takes such files only if it has seen no other run's mark there. It looks every two seconds at most, unless a send keeps it waiting.

Writing the tests showed a hole in 0.4.0's lock. That was named after the nearest folder that existed, so a second run took another lock once the first's solver had made its
output folder. A run now looks for others' locks under every folder above.

**Cost.** These need `{run}` or `--own-files` now: a loop by hand without a command, `mktemp -d`, `$$`, a job's id, `$QUORRA_RUN` or a parameter in the path, and a link that the
solver makes out of its folder. A solver that copies its output from a shared path still shows the feed nothing. A run that comes and goes between two looks [leaves a mark](bugs/a-quick-run-supplies-anothers-arrays.md).

**A tester who had not written it** found that `tar x` or `cp -p` of results into the work directory was refused, as were files moved from a disk whose clock was ahead. Such files
now count if none of the run's is new, and if no input has the same size and time. Comparing their births with the log's was rejected: a quick `cp` falls in the same tick.
The price is 0.4.0's: a script that copies a trial's output from elsewhere, and whose solver writes nothing yet succeeds, sends that output, as it always has with a plain `cp`.
A scratch disk's clock could also pass a dead attempt's files, or refuse new ones. It is now compared with the work directory's, by a temporary file on each.

A second tester found that this let `cp -a {home}/case/. .` bring a trial's output, since only relative paths were searched for inputs. Walking every absolute path in the command
would be slow, and would refuse `fetch.sh {home}/kept {run}`. So the feed looks only where a copy of such a path would have come from: for a file of the same name, size and time.

**Tests.** `tests/system/test_feed_ownership.py`.
