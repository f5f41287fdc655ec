# Each attempt's files are its own

> **Superseded in part.** "One tree" and "Dead ends" are the design in use. The sections from "Large files" to "What a script names is its own" tell of the first design. [Large inputs are now true copies](large-inputs.md), and [trees are handed on](handed-on-trees.md).

## The problem

The launcher linked whatever the command named, so a run that wrote an input wrote every run's. Two layers of guesses stood against that: a
parser of shell lines, which knew `sed -i`, `cp -r`, `rsync`, `pushd` and `shift`, and a survey of up to 500 files, which `finish` compared by size, ends
and time of reading. Each had exemptions for sound scripts, and both still failed in both directions. Nine of twelve runs that appended to an input counted with
another's parameter, because a shared log grows in the same way. A run that only opened a shared HDF5 file `r+` was refused. No check can tell these apart.

## One tree

**An attempt gets what its command would get by hand in a private copy of the project, or the study is refused.**

The first design, below, guessed from a script's text what to copy, and split the study file's folder in two. A model-run test made 200 awkward projects that follow the guide, and 52 gave a wrong map. With a prototype of this design none did, and 5 were refused.
`tests/system/test_as_by_hand.py` is that test. It also makes the edit that a refusal asks for, and requires the right map after it.

| Question | Answer | Why |
|---|---|---|
| Where are an attempt's files? | In `launcher/trees/RUN-ATTEMPT`, which has the shape of the machine's own tree. The work directory is the study file's folder there. Links stay links. | Two spellings of a path lead to one file, as they do by hand. |
| What is copied? | What the study file names, what lies beside that in other folders than its own, and nearby code. | `TreePlan` gives each name one fate. Only results, batch logs and Quorra's own entries are left out. |
| And every other name, up to the root? | It is a [dead end](#dead-ends). Outside the study file's folder, its use earns a copy. Inside, it stops the study. | To copy all of those gave 137 wrong maps of 200 where a trial had left its output. |
| What is still guessed? | All is in `hints.cpp`. | A hint adds a copy, adds to the model, spares a file or refuses an attempt. |
| Files that a run writes at the top | They stay in the work directory, unless `links` has `.`. `remove_work_dirs` spares them if a script works out its own folder, or is given a file that lies there. Otherwise the report says that they were deleted. | A result beside the script and a scratch file are now in one folder. To spare all would fill the disk of whoever asked for removal, and to refuse would stop sound studies. |
| An absolute path in the command | A folder of the user's with up to 2,000 entries, or a script in the study file's folder, is copied. Other files that were there are watched, and a write refuses the attempts in flight. | An empty or missing one is where the runs put their output. That is judged once for each study. |
| `du`, or a backup | The tree's top has a folder and a link that only an outsider uses. If it may have hidden a use, the attempt is repeated, with tripwires, and nothing is learnt. | The prototype turned its check off, and a run counted without its input. |
| Does a killed launcher lose results? | The next does the collection again, from `launcher/mirrors/RUN-ATTEMPT`. | Each step can be repeated, and none follows a link. |
| `touch STOP` beside a script | It reaches no attempt. The script is given `{home}/STOP`. | To pass such files on [gave runs a trial's marker](bugs/a-trials-marker-reaches-running-attempts.md). |

The cost is one edit for a study whose script reads its neighbours, or lists its folder with `ls -l`. Full paths are also longer than by hand, which a tool may mind: `sed -i --follow-symlinks` 4.9 failed on one of 209 bytes, and its script went on. The launcher also grew, since the model and pasted paths are new work.

In the prototype, absolute links that were made relative broke under `cp -r`. File arguments were at first given as full paths, which [gave wrong answers](bugs/an-argument-is-rewritten.md).

The sections from "What it costs" to "What a script names is its own" are about the first design. It copied named folders into the work directory, and scripts with their neighbours into a second place, the mirror.

A further 520 projects gave no wrong map and harmed no file, but 21 were refused without having used an unnamed file. Four of those were tried again, and were right once [a namesake far above](bugs/a-namesake-far-above-joins-the-model.md) was left alone. After that mend, 440 more gave no wrong map and harmed no file. The aim of 1,000 in each mode has not been reached.

| Mode | Right | Refused for an unnamed file |
|---|---|---|
| named | 80 | 0 |
| dot | 80 | 0 |
| none | 20 | 60 |
| beside | 11 | 69 |
| unpack | 28 | 52 |
| leftovers | 0 | 40 |

## Large files

This section tells of the stand-ins, which [true copies have since replaced](large-inputs.md).

An attempt copies 64 MiB of what is named, and 8 MiB of neighbours, besides all files of up to 64 KiB. For the rest these were weighed, by argument unless there is a figure.

| Option | Verdict |
|---|---|
| Link to the original, and refuse any change | The user's file is harmed before anyone knows. And h5py changes a file's time as it opens it `r+`, so sound runs are refused. |
| The same, comparing contents | Each run reads gigabytes. It misses a write that is undone, and HDF5's lock still fails the second run that opens the file. |
| Make it read-only | A script without `set -e` goes on with the old values. It does not stop root. |
| A copy for each attempt, perhaps reused by the next | Right by construction, but 2 GB is 1.2 TB for 600 solvers, and as much page cache. |
| Reflinks | Not on ext4, Lustre or most NFS, so the rest would be needed anyway. |
| Overlays and namespaces | Many clusters forbid them, and they do not follow `srun`. |
| **One copy for all, the stand-in, until a run writes it** | Chosen. Readers pay for one copy. A write spoils only the stand-in. The attempts that have it are ended at no cost to their runs, and later ones get their own copies. |

The link to a stand-in is a hard one, because `Path.resolve()` would follow a symbolic one away from the file's neighbours. That rules out `ctime`, which each new link changes. So a write
is known by size and `mtime`: in `finish`, which is what keeps the run from counting, and about four times a second by the launcher, which makes the finding permanent.

Stand-ins take at most 16 GiB, 1 GiB if only for neighbours, and a quarter of the free space each. Any further file is linked to its original. A change
to one of those refuses the attempts that had it, and stops the launching.

## What it costs

The time from making a work directory to starting its job, in studies of 12 runs on ext4. The versions alternated, three times each, on 32 cores at a load of about 50. Files had 1 to 7 kB.

| Inputs | With links | First attempt | Median of the others |
|---|---|---|---|
| 10 files in `links` | 2 ms | 3 to 7 ms | 2 to 6 ms |
| 20,000 files in `links` | 1 to 6 ms | 0.8 to 1.0 s | 0.27 to 0.46 s |
| 20,000 files beside the script, not named | under 1 ms | 48 ms | 3 to 6 ms |
| One file of 2 GB in `links` | 5 to 6 ms | 0.6 to 2.8 s | 5 to 7 ms |

A counted attempt's copies are deleted, so it leaves no more than before. The launcher prepares about a second's worth of attempts in a step, so that it is not taken for dead. No network file system was
timed. There, a large tree that is only read is better named as `{home}/...`. Handing an unchanged mirror on to the next attempt would cost a `stat` for each file in place of a copy; that is untried.

## Wrong guesses

- That the launcher would shrink. The parser and the survey, some 700 lines with their check, went. But collecting results, stand-ins and keeping neighbours within reach took about 1,300.
- That each named path could be mirrored as it was met. A script's links to the folders above it then took the name of `../tool`, which stayed shared. And a link inside a named subfolder became a
  second copy of its target. Both were found by `mirror_test.cpp`. Named paths now go first, and then their folders from the deepest up.

## What a tester who had not written it found

Some 25 studies of 24 short runs, three at a time, were run on 0.4.0 and on the mirror, once each, on a busy machine.

| Study | 0.4.0 | Mirror | Now | The rule |
|---|---|---|---|---|
| `hyd/{run}.csv`, of 10,000 | 4.7 s | 21.4 s | 5.3 s | In a numbered series of 256 or more, the other runs' members were no neighbours. That hid inputs, so [such a folder is now linked](result-lists.md#numbered-series). |
| `cases/{run}/in`, of 4,000 | 4.8 s | 15.6 s | 5.0 s | The same. |
| 10,000 `slurm-N.out` beside the script | 4.7 s | 18.9 s | 5.2 s | Such a series of batch logs is left out, and the report says so. |
| A crowded `env`, and a script with `os.environ` | 3.8 s | 26.3 s | 4.0 s | A mention is a whole word. |
| `$(dirname $0)/venv/bin/python` | 4.7 s | 31.5 s | 5.6 s | Environments are never copied. |
| A link in the case to a solver with `$ORIGIN/../lib` | Works | Every run fails | Works | Such a program, and any that is linked from elsewhere, is not copied. |
| An unrelated file of 1.2 GB grows beside the script | Works | The study stops | The runs in flight start again, once | It is left out once it changes. To share it unwatched would let runs write a trial's output together. |

Reading the code also showed that `remove_work_dirs` silently deleted what a run had appended to a file in `links`. Running a script in place whenever its folder is
crowded was rejected: a study would lose its protection as logs piled up. Any other crowd of files beside a script is still copied for each attempt.

## What a script names is its own

Three kinds of place were linked to save time: hidden and crowded neighbours, the folders above, and other members of a series. Runs that wrote an input there took each other's. Now one rule covers them:
such a place is copied if its name stands in the command, a script, or a module that a script mentions, and that code can reach it. Members with the run's own number are copied too.

| Option | Verdict, by argument |
|---|---|
| Leave out whatever is not copied | A script that lists such a folder finds too few inputs, and says nothing. |
| Refuse a run if anything changed below a link | The walk has no bound, other work in those folders would refuse sound runs, and the original is harmed already. |
| Landlock | It needs Linux 5.13, does not follow `srun`, and cannot tell a link from `{home}/`. |
| Copy it all | The folders above may be all of `/home`. |

A tester who had not written that rule found runs still taking each other's input, if a helper script wrote it that had no suffix, or lay in a hidden folder or above. Those are now read too.
These studies had 12 short runs, three at a time, and ran once each on a busy machine.

| The script | 0.4.0 | The rule | Now | What changed |
|---|---|---|---|---|
| Calls `max`, and a folder `max` of 10,000 files lies three levels up | 3.9 s | 17.2 s | 3.4 s | Python names places only in strings and imports. |
| Has 100 numbers, and is given `cases/{run}/0.csv` | 3.8 s | 11.6 s | 3.2 s | The same. |
| Looks for `.git`, of 10,000 files | 4.1 s | 18.0 s | 3.6 s | As a neighbour, that is always linked. |
| Has 2 MB of modules, and one of a series of 5,000 | 4.0 s | Over 60 s | 7.5 s | A set of the code's words rules most names out. |
| Writes a file of 2 MB beside its member of a series | 12 attempts | 24 | 12 | A run's own members get no stand-in. |
| Reads one of 10,000 files in `../data` | 3.8 s | 17.0 s | 23.7 s | Nothing, since it might write them. `{home}/../data` shares them. |

## Dead ends

That rule left [one wrong answer](bugs/a-place-that-no-script-names-is-shared.md), since no reading of a script finds every path that it will use. We had been looking for a better guess. What was needed was for a wrong guess to be harmless.

| Option | Verdict, by argument |
|---|---|
| Keep the links, and at `finish` walk those that the run followed | The original is harmed first. Collected results and other people's work would refuse sound runs. |
| Walk every link, but only for a study's first runs | The walk has no bound, and a later run may differ. |
| Links that lead nowhere | Nothing is shared. But a wildcard passes over them in silence, and sound scripts fail. |
| **The same, and notice their use** | Chosen. |

Linux records when a symbolic link was last followed, even if it leads nowhere. The launcher sets that time to 0, and `finish` refuses an attempt for which it has moved. The launcher then copies that place for every later attempt.
So the guesses now only save an attempt, and one more was safe to add: names in the text files that the command or a script names. A series' dead ends are hard links of one, so `finish` makes one call for them all.

The costs: the attempts in flight are repeated once for each such place, and again under a new launcher. Even a `stat` counts as a use, so a script that walks its folder gets a copy of all of it.

A tester who had not written it ran 15 scripts once each, with `max_attempts = 1`: local, packed, under Slurm, under `mpirun` and through the feed. None looped, or stopped its study, even with 14 runs refused at once. But:

| The script | What happened | The rule now |
|---|---|---|
| Lists `../data`, under `noatime` | It counted with no inputs. NFS should do the same, but was not tried. | The launcher tries a dead end itself. If that does not show, they lead through [tripwires](job-watcher.md). At first the nearest 8 MiB were copied instead, and the rest were shared. |
| `tar cf x .`, `os.walk(".")` | It tried every dead end, twice over, so each run got all of three levels above. | The mirror lies [outside the work directory](bugs/a-search-finds-the-scripts-neighbours.md). Marking such a walk by one more dead end was tried first, but `rglob` still found a trial's output. |
| `find $(dirname $0) -name '*.dat'` | It counted with none of 2,100 files, since `find` does not look at a link. | If the code seems to use `find` or `grep -r`, to list a folder is to try its dead ends. That is a guess. It cannot hold always, because Python lists its script's folder. |
| Writes to `../out` after `finish` | The files were lost. | `finish` turns the dead ends into empty folders, which are collected. True links [harmed the originals](bugs/a-write-after-finish-reaches-the-original.md). |
| `git rev-parse`, below a repository's top | Each run got a copy of `.git`. | It is shared at every level. |

## Uses that leave no trace

Two kinds of use [went unseen](bugs/a-dead-end-is-passed-over-unseen.md): `find ../$name`, which only calls `lstat` on the link; and any use from a node without tripwires, on a file system that keeps no times of access.

We looked for one rule by which an unnamed input is either true or fails the attempt, and is never shared. We found none. The folders above a script have no bound, so a mirror must end somewhere. A link there hides an `lstat`, and a real folder hides a lookup. Only a tracer sees both.

| Option | Verdict, by argument |
|---|---|
| True links, and a check for writes at `finish` | `find` does not follow a true link either. The check has no bound. |
| Put the copy of the script's folder in the real folder above | Every read is true, and every write is shared, as in 0.4.0. |
| Real folders of dead ends | Each attempt pays for every entry, and the fault moves down a level. |
| `ptrace`, or a seccomp filter | They shut out debuggers and setuid container tools, and do not follow `srun`. |
| Refuse a script whose `find` starts at a computed path | It refuses `find "$DATA"`, which is sound. |
| A watcher on every node, by a further job step | It must overlap the user's steps, and `finish` would have to ask each. |
| **Our own `find`, first on the job's `PATH`** | Chosen. It follows each argument once, and becomes the real `find`. It works at any depth, and refuses nothing. A script that has the word gets a watcher. |
| **What cannot be watched counts as tried** | Chosen. The watcher of a job of several nodes applies it before the command starts, and any rank without tripwires at `finish`. Beyond 2,000 entries the job is refused. |

The last covers the places that the script has a way to: those in the study file's folder that a text mentions, those beside it if it works out its own folder, and those one level above if it also spells a way up. To cover all would refuse every script of several nodes on NFS, since `/home` is above most.
It was tried with two nodes of a real Slurm, packed, and under `mpirun`, all on one machine with a `noatime` mount. Neither mend made the launcher smaller.

A tester who had not written it found that our `find` lost exported functions, which Debian's `sh` drops. So `-exec bash -c` failed, while `find` ended with 0. It now runs under `bash -p`, which loses only the options in an exported `SHELLOPTS`.
Its path also led through the watcher's entry in `/proc`, which no other node has. That remains only where strangers could exchange the study's folder, or its path has a colon. There, give other nodes `env find`.

What still goes unseen:

- a walk that starts at a dead end without following it, if it is not the `find` on the job's `PATH`, such as `/usr/bin/find` beyond the places next to its script;
- on a node without tripwires, another run's member of a series, or a place to which only unread code finds the way; and any use by a process that sends nothing, if the launcher does not know that the job has such a node.

A look from outside has the opposite fault, and has [a page of its own](looks.md).

## What stays shared

`{home}/`, installed programs, absolute paths in scripts and variables, and new files below a pasted path that is not copied. The launcher sees none of those. A run that writes a large file through `mmap`, and puts back both its contents and
its time between two of the launcher's looks, is not noticed.

## What is left open

These were weighed by argument. No mend of them was built.

| Fault | Why it stays |
|---|---|
| A solver uses a rate from `design.table` | Its reading of the file does not show which columns it used. |
| `ls -lL` on the job's machine repeats a run | [Nothing says who followed a link](looks.md). |
