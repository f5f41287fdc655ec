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
