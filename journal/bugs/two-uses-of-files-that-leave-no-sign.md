# Two uses of files that leave no sign

Both can give a wrong map, and both are in [the known issues](../../docs/operating/known-issues.md#a-map-is-wrong). Each has a twin that is ordinary use, and that shows Quorra exactly the same. Their tests are in `tests/system/test_boundaries.py`.

## A continued job that makes a withheld file again

Take two scripts. The first reads `out/state` if that is there, and then makes `out` and writes the file. The second runs `mkdir out` under `set -e`, and writes the same bytes to the same file, as 0.5.0's manual allows.
A lookup that fails leaves no trace on a disk, so in a fresh directory their jobs leave the same files, with the same contents and times. Whatever Quorra does next, it does for both.

| It could | Then |
|---|---|
| Give the file to the next job | The second script fails. One that begins with `cp -r case out` goes on with the old copy, in silence. |
| Put a dead end in its place | The second script fails, and a log that is written over follows the link just as a reader does. |
| Refuse a file that comes out different | Every log is refused. And a counter that each job reads as 0, and writes as 1, still passes. |
| Ask whenever a file is withheld | Every continued study that writes a log before it attaches is stopped, and so is every one that has a feed. |
| Withhold it | The first script starts from nothing. |

Only the last keeps sound studies running. Even a tracer on every node would not tell them apart: `mkdir -p` and `rm -f` look for the file too. The user can, by `continued_inputs = "kept"`.
That was [mended later](a-continued-run-lost-its-files-between-jobs.md).

## A run's walk beside a command of the user's

In one history the user gives `du` in a running attempt's directory, and the run lists nothing. In another the user gives `tail`, and at that moment the run walks over an unlisted folder without following a link.
Both move the same times of access, and raise the same events, which name no process. In both, a process of the user's was there and has gone. fanotify names the process only to root.

So the first run must start again, or the second must count. The first is each `du` and each night's backup, and a long run would never end. The second needs a solver that lists an input but never tries to open it, and every run that does so must be looked at just then.
Only a filter on the job's own system calls could tell them apart, and [that changes what the job can do](../looks.md#a-visit-has-an-end).
The test is `test_a_run_that_misses_a_file_does_not_count_while_you_look_at_it`, which is expected to fail.
