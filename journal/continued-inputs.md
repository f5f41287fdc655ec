# The inputs of a continued run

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

## What is left

- A job that uses `quorra feed` attaches only at the run's end. All its new files in the project's folders are then carried, and those at the top of its work directory are not required.
- An input that the first job makes at the top of its work directory after it has attached is not required either. It looks like any snapshot.
- A run that an older release left between two jobs has no notes, so it begins again from its first step.
