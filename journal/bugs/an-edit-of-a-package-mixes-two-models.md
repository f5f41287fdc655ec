# An edit of a package that is used in place mixes two models

**Found by.** A model-run test of ordinary projects.

**How it showed.** After `pip install -e`, a module was edited in mid-study. The map held both models, and nothing said so.

**Cause.** The model had only the copied files, and the code beside a program that the command names.

**Fix.** Each Python that the command or its script names is asked once where it imports from. The modules there that the run's code mentions, and those that they mention, are part of the model. What is installed, as in `site-packages`, is left out. A run does not count if one of those modules was written while it ran, since it may have imported it late.

**Weighed.** Reading `.pth` files ourselves would guess at each Python's layout. Taking a package whole would stop a study at an edit of its plots.

**Cost and limits.** Each start runs Python a few times. Saving such a module, even unchanged, starts the running attempts again, uncharged. Still unnoticed: a package's data files, a module with a computed name, and a Python or a `PYTHONPATH` that only the job knows, as after `conda activate` or `module load` in its script. A study that began earlier records its packages only at `--same-model`.

**Test.** `tests/system/test_packages_in_place.py`.
