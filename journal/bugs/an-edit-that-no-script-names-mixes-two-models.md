# An edit of a file that no script names mixes two models

**How it showed.** A module with a computed name, a name with a space, or `$ROOT/model/solver.py` was edited, and the map held both models. Yet a new file in a named folder stopped a study whose runs never used it.

**Found by.** Model-run tests of ordinary projects.

**Cause.** The scripts' text alone decided what was part of the model.

**Mend.** Use decides. The launchers record each other file's digest when they first give it. If it changes, the copy is watched like a dead end, and a run that opens it stops the study. A new input is a dead end, since its mere presence can matter. A script that runs in place adds the modules that it mentions. Files that only lie in a folder that a script spells, or beside the script, are judged by use too, since an edit of notes there stopped sound studies.

A file that `links` names is in the model whatever its suffix. Up to 16 GiB it is read whole, at each start: a sample of 1 GiB had missed a new levee. A trial's `*.log` that a script overwrites is left out, where it stopped the study.

To put every given file in the model would stop a study at each edit of `plot.py`. To keep giving the first version would ignore an edit in silence. A dead end for an edited file would refuse solvers that examine each entry of their case. These were weighed by argument.

A script that copies a whole folder uses all of it, and needs `--same-model` after such an edit. Still unnoticed, if no script names them: files that are added, removed, or named like logs or documents.

**Test.** `test_an_edit_of_a_file_that_no_script_spells_mixes_no_models`, and its neighbours in `tests/system/test_ordinary_projects.py`; `tests/system/test_model_by_use.py`; `ASmallEditOfALargeInputChangesItsDigest`.
