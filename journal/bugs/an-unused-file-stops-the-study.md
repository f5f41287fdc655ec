# An unused file stops the study

**How it showed.** `archive/solver.py` joined the model because the command named `solver.py`. Once `archive` had 2,000 entries it was no longer copied, and the study stopped because that file "was removed". So did a study whose user removed an unused file from a folder of inputs.

**Cause.** A name in a script was taken to mean every file with that name. And a recorded input that had gone was always an objection, since nothing showed whether runs had used it.

**Mend.** A namesake in a folder that no script names is judged by its use, like any other file that only lies nearby. An input that no script names may go. Later attempts get a dead end in its place, and a run that tries it stops the study. A link or an empty file in its place is still refused at once, since no use would show the difference.

**Test.** `tests/system/test_unused_inputs.py`.
