# A map mixed two models, after a takeover, an edit or a replay

**How it showed.**

- A launch on a second host, or a stand-in, missed another version of a package's data, of a module with a computed name, or of an outside input.
- A stand-in refused every run, if the runs appended to a file that the command named by its absolute path.
- A stand-in worked in the folder of the first `quorra up`, and not in that of the `quorra run` that it replaced.
- An edit of a `{home}/` input, or of `rain/{run}.csv`, went unnoticed. A host that lacked those files took over, and failed every run.
- A file that the user added to a package was taken for a run's result.
- An input that was exchanged for one of the same size and time passed for unchanged.
- A replay ran an edited input that stopped `quorra run`.
- Runs read each other's deck at an absolute path that their script spelt.
- A second host said that a program "was removed", since only near the project do attempts get a needless copy of it.

**Found by.** A model's test of 0.6.0.

**Cause.** Most of the model was recorded only in the launcher's directory, or not at all, and each caller compared another part.

**Fix.** [One record, in the ledger](../one-record-of-the-model.md). That page gives the costs. A stand-in takes the project's folder from the commission.

**Tests.** `tests/system/test_recorded_model.py`. Its first test changes one file of a random project, and then resumes, goes on elsewhere, takes over or replays. The oracle is the script by hand on the first files.

## What a second test found

A model's test of the one record found more wrong maps, and some needless refusals. The same file has their tests.

| How it showed | Cause | Fix |
|---|---|---|
| A shared link was turned to another file, unnoticed. | The record had the link's target. | It has the path as the user spelt it. |
| An edit in a linked folder inside a shared one, or of a shared script, was not noticed. | The walk followed no links, and left scripts to the check of the command. | Both are recorded. |
| `links` was edited to share another file of the same name. | A new place was simply recorded. | Once a run has counted, a new shared input is a change. |
| Runs read each other's deck, which a script began with `>` and ended with `>>`. | Any append through a variable made it a log. | A log is never replaced. |
| Likewise if the script made the deck's folder. | A path without a folder was passed over. | Only its top folder must exist. |
| A status file, a lock, a copy or Python's log at an absolute path stopped the study. | Each line was judged alone, and few ways of writing were known. | All the uses of a path are judged together. |
| So did a path at which a container sees the work directory. | It was taken for the host's. | Paths below such a mount are left out. |
| A commit in a shared folder stopped the study. | The files in `.git` were inputs. | They are not. |
