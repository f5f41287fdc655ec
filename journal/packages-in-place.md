# Packages that runs use in place

The record that this page describes has since moved to the ledger, and no longer learns what runs write: see [one record of the model](one-record-of-the-model.md).

## The problem

Runs have no copies of a package that they import through `PYTHONPATH` or `pip install -e`, so no dead end shows which of its files they use. The model had only the files that the code spelt. [Computed names, added files, and packages that only the job finds](bugs/a-computed-name-in-a-package-mixes-two-models.md) mixed two models.

The difficulty is that such a package may also write in its own folder: a table that it computes once, a log, or a result for each run. Neither the launcher nor the file system can say who wrote a file.

## Options

These were weighed by argument. None was measured.

| Option | Why not |
|---|---|
| Put all of a package's files in the ledger's model, and refuse any new one. | A package that writes `results/7.csv` stops its own study. The ledger has room for 500 inputs, so a stored study would see its recorded ones pushed out. |
| Take all its modules too. | An edit of `plots.py` stops the study. |
| Ask Python who opened what, with an audit hook. | It misses all that happens before `import quorra`, and all that C libraries such as NetCDF do. |
| Refuse any module whose `ctime` is later than the record, and keep no digests. | An edit could not be undone, a `git checkout` of the same text would stop the study, and a file server whose clock is ahead would stop it for good. The refusal would also come only after a whole run. |
| Know modules by their names, and not their paths. | A parameter may pick one of several checkouts. |

## The design

`launcher/code` is a record beside the ledger's model, so a stored study gains it at its next start and its ledger is unchanged.

**Data.** The launcher records a digest of every file in a package, except modules, hidden files, caches, logs and documents. A lone module that uses `__file__` brings the files beside it, and the folders there whose names it spells. An edit or a removal is refused before the next attempt, and running attempts compare sizes and times before they count.

**Outputs.** Every run does much the same, so the files that appear before the first counted job has ended show which kinds the runs make. A kind is a new folder, a suffix that no data in that folder has, or a numbered series. Any other new file is refused. One without a number, beside data of the same suffix, is refused even during the first job, since that is what a wildcard would take. The solver's library lists those folders at `finish`, so that an attempt in flight cannot count with such a file.
After the first job, a folder that has data but no module and no output takes no new file of any kind unjudged. The attempts in flight do not count, and the launcher refuses the file unless it is a document.

**Modules.** Python gives the library each file in `sys.modules` that is not installed, at `save` and `finish`. If the file's `ctime` is earlier than the record, the run counts, and its report tells the launcher the digest. Otherwise the attempt does not count, and the launcher decides: it stops the study if runs have counted, and else records the file and tries again. From then on the launcher compares digests, so a clock that is ahead costs one attempt. A module in a cache, or in a folder that is no older than the attempt, was generated by a run and is passed over.

`quorra feed` imports none of the solver's modules. So if a fed package uses `importlib`, all its modules count as data.

**Folders beside a lone module.** Such a module may compute the name of its data's folder, so every folder beside it of up to 2,000 entries is recorded. But those may be any other work of the user's. So a change there is refused only once the file has been read, which its time of access shows on a local disk.
The launcher reads with `O_NOATIME`, and a running attempt compares that time before it counts. Elsewhere the change is refused at once. To refuse always would stop a study for an edit in `archive`. To parse the module for computed names would be one more guess.

**A file that appears during a first attempt** was taken for an output, and [runs counted with and without it](bugs/a-computed-name-in-a-package-mixes-two-models.md). Nothing says who wrote it, but the maps need only that all the runs had it. So an attempt that began before the first job had ended does not count if such a file has appeared meanwhile.
Its run is spared a second time, and a file that has the run's number in its name is taken for a result at once. The cost falls on a package that writes a table of a fixed name in its own folder, outside any cache: its first attempts are made twice. To ask the user would have stopped each such study instead.

## Limits

Once a kind of file has appeared during the first job, later files of that kind are taken for the runs' own, and so are edits, unless [the first counted run left that kind alone](bugs/an-edit-of-a-file-that-came-during-the-first-job.md). So is a numbered file of a new kind that is added beside modules or outputs while the launcher runs.
A run that rewrites a recorded file stops the study, since another run may be reading it.
