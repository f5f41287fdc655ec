# A computed name in a package mixes two models

**How it showed.** A package was used in place, through `PYTHONPATH`. It read `HERE / name`, took `*.dat`, or called `import_module("flood." + law)`. An edited or added file then gave the later runs another model, and nothing said so. The same happened to any package that only the job could find, as after `sys.path.append`.

**Cause.** Only the text of the scripts decided which of a package's files were part of the model.

**Mend.** All of a package's data is recorded, and a Python solver reports the modules that it has imported. [The design](../packages-in-place.md) says how the runs' own outputs are told from added data.

**Test.** `test_a_change_between_starts_is_refused_until_it_is_undone_or_declared` and those after it, in `tests/system/test_packages_in_place.py`.
