# An edit of a package that is used in place mixes two models

**Found by.** A model-run test of ordinary projects.

**How it showed.** After `pip install -e`, a module was edited in mid-study. The map held both models, and nothing said so.

**Cause.** The model had only the copied files, and the code beside a program that the command names.

**Fix.** Each Python that the command or its script names is asked once where it imports from. The modules there that the run's code mentions, and those that they mention, are part of the model. What is installed, as in `site-packages`, is left out. A run does not count if one of those modules was written while it ran, since it may have imported it late.

**Weighed.** Reading `.pth` files ourselves would guess at each Python's layout. Taking a package whole would stop a study at an edit of its plots.

**Cost and limits.** Each start runs Python a few times. Saving such a module, even unchanged, starts the running attempts again, uncharged. What this left unnoticed was [mended later](a-computed-name-in-a-package-mixes-two-models.md). A study whose record has no inputs yet records its packages when it resumes. One whose record has other inputs does so only at `--same-model`.

**What a model-run test of the fix found.** Edits went unnoticed in a folder with a name such as `my-packages`, which was taken for Python's own, and in a package that is a link to its checkout. Both are mended. So are these:

- A data file in a package is part of the model if the code spells its name or its suffix. All of a package's modules are, if the code lists them with `pkgutil`. The cost is that runs may not rewrite such a file.
- A module that is added to a recorded package is refused at once if the code would use it, since no dead end can show its use.
- Any word after "from" counted as an import, even in a docstring. Now that line must go on to `import`.

**Still open.** A module that every run generates again stops the study, even if its text stays the same. Comparing texts at `finish` was weighed, and not built: a run could then count after importing an edit that was undone, or the empty file of another run's rewrite.

**Test.** `tests/system/test_packages_in_place.py` and `tests/reported/test_edited_packages.py`.
