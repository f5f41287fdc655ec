# Runs fed each other's output

**How it showed.** After a trial by hand, `out.h5` lay beside the study file. All the runs then wrote that one file, and
run 0 counted with run 1's values.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The launcher links every file that the command names into the work directory, even one that `--field` names.
The feed never asked where a file really was.

**Fix.** The launcher neither links nor anchors a file that `--field` names. For the other ways to share a file, the
feed refuses one that was written during the attempt in the study file's folder or one of `links`, unless its path has
the run's number. With `@last`, it also refuses a last file that is older than the first, as a template may bring.

A parameter's value that no other run has will do for the number, and a name that the command spells out will not. Elsewhere, as
in `/tmp/out.h5`, a path may be each machine's or each job's own. So there the feed takes a lock for the files' real
place before it starts the solver, and refuses if another run holds one.

**Cost.** A run that writes beside the study file, in a folder named only for parameters that others share, is refused.

**Test.** `test_runs_do_not_feed_each_others_output`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
