# A script rewrote an input that all the runs share

**How it showed.** A script wrote `case/input.dat`, or edited a copy of the link `case`, and then started the solver. Runs counted with each other's
parameters. The launcher looks for [such writes](runs-share-an-input-that-their-command-writes.md) and [copies](copy-of-a-linked-case-is-the-original.md) in the
command, but cannot foresee what a program does.

**Found by.** A tester of the clients.

**Cause.** Nothing checked that what the launcher had linked stayed as it was.

**Fix.** A shell script's `> "$1"` now gives each run its own file, as the command's does. For the rest, the launcher notes the size, the times and both ends of
each shared file in the work directory. `finish` compares them before it seals the attempt, and refuses the run if a file has been rewritten and then read.
The launcher could not do that itself, since the servers acknowledge a run without asking it.

Sound studies write beside their inputs too, so these are left out:

| What | Why |
|---|---|
| A file that has only grown, or is named as a log, a lock, a status or the progress | Runs append to shared logs. |
| One whose time of reading has not moved | It is an output. Where that time is not kept, as on NFS, a rewritten file is taken to have been read. |
| A name with a digit or one of the table's values, unless the command or its scripts spell it out | It may be one run's own, left by an earlier attempt. |
| A new file, unless they spell out its name, do not append to it, and it is known to have been read | Runs collect their results in shared folders. |
| A name that they do not spell out, if it has appeared since the launcher began or is a private folder's | `mktemp` may have given it to one run. |
| A program | Its owner may mend it while runs are in flight. |
| What the command reaches by `{home}/` or `../` | It does not look like the run's own. This is how to share a file on purpose. |
| All but 500 files and folders, those that are spelt out first | Each attempt pays for the look. |

Two other mends were rejected by argument. To copy every linked folder would hide collected results. To stop the study at the first change would stop it
whenever its owner edits a file.

**Cost.** Up to 500 looks at files when an attempt starts, and again when it finishes. An edit of a shared input by hand costs each run in flight an attempt.
So does a cache that the first runs make there. A script that rewrites a shared input is refused even with `concurrency = 1`, where it may be sound: its `sed -i`
would find nothing to replace in the second run. A shared output that is replaced by renaming is refused too, since it looks like the result of `sed -i` until the solver
has read that; and so is a file that is opened for writing, if that alone changes its time. The user's file may have been overwritten by then, and the message says to put it back.

A tester of this mend found that it refused runs for each other's `mktemp` folders, took the 2 of `(2/3)` for a folder, and checked a `{home}/` path inside a linked folder.
Those are mended (`NeitherAnotherRunsFolderNorWhatIsNamedFromHomeIsASharedInput`).

**Still open.** An input that is written in one of the ways of the table goes unnoticed. So does one that only the first attempts edit.

**Test.** `test_no_run_counts_with_what_another_wrote_in_a_linked_case`, whose second case is expected to fail, and `test_a_script_may_write_an_input_that_is_one_of_its_arguments`, in
`tests/system/test_feed_mistakes.py`. `ARunWhoseScriptRewritesASharedInputCannotCount` and the next, in `tests/unit/launcher/work_dirs_test.cpp`.
