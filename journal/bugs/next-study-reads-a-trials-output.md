# The next study reads what a trial's run left in the case

**Mended.**

**How it shows.** Runs append their parameter to a new file in `case`, or write OpenFOAM's time folders there. The first to count has its files moved to the
original `case`. That study's runs never see them. A second study in another directory takes them for inputs, and its runs may count with the trial's values.

**Found by.** A tester of [the work directories](../work-directories.md).

**Cause.** The list of moved files is in the first study's directory. In 0.4.0 the runs wrote the folder itself, so the same files were left there.

**Mend.** The folder that a result is moved into [lists it](../result-lists.md), and a study with the same name, file or command is not given it.

**Test.** `test_a_study_does_not_read_what_a_trials_run_left_in_the_case`, in `tests/system/test_work_dirs.py`.
