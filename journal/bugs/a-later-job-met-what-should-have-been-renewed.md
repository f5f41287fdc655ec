# A later job had the first job's template values, or a broken hard link

**How it showed.** A template that was a Python module gave every job the first job's `{attempt}`. And with `"fresh"`, if a job had removed one of an input's two names,
the next job got two separate files, so an edit by one name was not seen by the other.

**Found by.** A model's test of [one directory for a run](../one-directory-for-a-run.md), before any release had it.

**Cause.** A refilled template keeps its time, so that `make` does not begin again. With the same size too, Python used its compiled form. The second name was judged by its bytes alone.

**Fix.** A refilled module is dated two seconds earlier. A copy that has lost one of its names counts as changed.

**Tests.** `test_a_template_that_is_a_python_module_has_each_jobs_values` and the next, in `tests/system/test_continued_inputs.py`.
