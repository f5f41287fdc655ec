# An import guessed which run a file was

**How it showed.** The dry runs of a second batch, or of a second study, never counted, even with `--as-new`. With that option, files counted twice after a `chmod`.
A compressed copy counted again if it was plain HDF5 or a footprint, or if the first import had been interrupted. So did a packed copy, and a fed run that came both from its study and as a file.
A run that was left out had no rate in `missing_rate`.

**Found by.** A model's test of 0.6.0.

**Cause.** Equal bytes made a file an old run, and the record then took that file's path and times, so nothing could lift the guess. A digest of values that failed was passed over.

**Fix.** A counted run keeps the facts of the file that it was sent from. A file is that run only if it has those bytes and that time of writing, at that path or with that inode. A copy is that run too if it has the same name and inputs in the table, unless other files show that the rows have been used again.
All other likeness is a doubt, which leaves no trace, and which `--as-new` lifts. A few sums of each array show a copy that is rounded more coarsely. A file whose values have no digest does not count.
In a study with weights, each row of the table, and each missing run of a source, has a run.

A model's test of that fix found a failed run's rate in `missing_rate` twice, even after the run had counted, if it came both from its own study and through a second one. Each study had named itself as the origin. A run now keeps its first origin, and a study passes over its own missing runs when they come back.
Still open: two studies that were imported with one table each bring their rows without a file. Equal names and inputs do not show that those are the same events, since two models may share a table.

**Not taken.** Taking equal bytes and an equal time for a move, whatever the inode. Two batches may write their dry runs within one tick of the clock. Nor is a new file doubted only because a counted one has gone, since many users delete what they have imported.

**Limits.** A fed run and its file are compared only if the field was one array with all its steps. A copy that is rounded to more than a hundredth of its range passes for another run.

**Cost.** A folder that is copied, or moved to another disk, is named as left out at each import, unless a table has its inputs. The first import into a study of 0.6.0 reads the old files that it is given once more.

**Tests.** `tests/system/test_import_matching.py`, `test_import_agreement.py` and `test_import_by_seed.py`.

**Speed.** With all of this release's checks, on four cores of a busy machine, alternately with 0.6.0: 500 small runs took 9.5, 9.1 and 10.4 s, against 9.1, 8.5 and 11.2 s. Sixty runs of 13 MB took 7.2, 7.0 and 6.8 s, against 6.6, 6.1 and 7.1 s.

**Seeds.** Of 420 seeds played on the way, three found a rate that stayed in `missing_rate` after a doubtful file was renamed. Both causes are mended. None found a run that counted twice or was lost.
