# An import and a `Study` wrote in a directory before they checked it

**How it showed.** Another user made the directory first, with a link at `python/samples.new`. `Study.map` refused the directory, but had by then overwritten the link's target with that user's text.
And in an empty directory of one's own, both left the runs' inputs readable by all.

**Found by.** A model's test of 0.6.0.

**Cause.** Only `quorra up` took the directory, and both wrote their tables before they gave that. It then no longer found the directory empty, so it did not close it.

**Fix.** Both begin with the hidden command `quorra take-folder`. That takes the directory as every start does, makes and checks `import` or `python`, and closes it. A draft is always a new file.

**Not taken.** Listing the two folders among the directory's entries. With `--dir .`, any study would then refuse a project's own `python` folder, or keep it from the runs.

**Cost.** One more short process for each import, and for each `Study` that is opened.

**Test.** `tests/system/test_python_folders.py`.
