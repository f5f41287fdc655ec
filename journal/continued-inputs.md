# The inputs of a continued run

[One directory for a run](one-directory-for-a-run.md) has replaced this design.

## The problem

Each job of a continued run got fresh inputs. A script that edits its deck only in the first job then [gave a wrong map](bugs/a-later-job-gets-an-unprepared-input.md): 12, 12, 1, 1 where all should be 12.
And a folder with an edited input began wholly afresh, so a result that each job appended there had only the last job's part.

## The options

These were weighed by argument.

| Option | Verdict |
|---|---|
| Always keep the changed inputs | A script that scales its input in every job, as the manual had asked, would scale it twice. |
| Always give fresh inputs, and say so in the manual | That was the fault. The natural script gives a wrong map in silence. |
| Learn from the second job whether it edits the input again | A script may edit one file once and another each time. Each lesson costs a run its progress, and is still a guess. |
| Ask every continued study | Most scripts change no input, and would be asked for nothing. |
| **Give fresh inputs, compare what each job leaves, and ask when that differs** | Chosen. A script that does the same in every job goes on working, and any other costs one line. |

## The design

`launcher/files/later_jobs.cpp` keeps a few notes for each job in `runs/RUN/.jobs`. When a job ends, the launcher notes the digest of each input, template and link that it changed or removed.
The library's `finish` compares the last job, since the servers count a run without asking the launcher. The launcher compares any other job that has saved, before it prepares the next.
A job that saved nothing is not compared, because it may have been killed before its preparation. A digest leaves out the path of the job's own tree, which scripts often write into a deck.

A new file beside an edited input may be a marker, which must not come with the fresh input, or a result, which must. The time tells them apart: a preparation ends before the solver attaches.
A wrong guess is harmless to the maps. A marker that is carried makes the job skip its edit, and a result that is withheld comes out different, and either is refused.

## Files that are neither inputs nor results

At first, new files at the top of the work directory never passed on. They were required of later jobs only if the first job had made them before it attached, and they had no log's name. So an optional input that was made after `attach`, or was called `made.out`, [gave 12, 1, 1](bugs/a-later-job-lacks-a-file-that-the-first-made.md).
These were weighed by argument.

| Option | Verdict |
|---|---|
| Pass everything on, as by hand | A script that begins with `mkdir out`, `ln -s` or `set -C` fails in its second job. One that begins with `cp -r case work` goes on with the old copy, in silence. |
| The same, and withhold a name once a job has failed with "File exists" | It reads logs in the user's language, and does not mend the silent case. |
| Put a dead end in each withheld file's place | `mkdir` fails on that too, and a log that is written over follows it just as a reader does. |
| Pass nothing on, and require everything again | A solver that reads its `state` if that is there, and then writes it anew, passes the check with a wrong map. |
| **Each new file is either passed on, or must be made again** | Chosen. No file is exempt by its name or its time. |

Those now decide only which of the two it is. `attach` notes the names at the top. A regular file that comes later is the solver's own output, and passes on, as it would by hand. Whatever was there already may be a preparation, and so may any folder or link.
Of those, a numbered name is required only apart from its numbers, or each job's `log.$SLURM_JOB_ID` would stop the study.

It costs two things. A solver that makes a file of a fixed name at the top after `attach`, and insists that it be new, fails in its second job, as it would by hand. And a file that only the first job writes in its own `out` folder costs the question, though it may be a mere result.

## What is left

- A job may read a withheld file if that is there, and then make it again. A lookup that fails leaves no trace, so this leaves just what a log leaves that each job writes over. To give the file would break the scripts in the table's first row, so the guide says where state belongs.
- A job that uses `quorra feed` attaches only at the run's end. All its new files in the project's folders are then carried, and none at the top.
- A run that an older release left between two jobs has no notes, so it begins again from its first step.
