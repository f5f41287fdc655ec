# No study finished under Slurm 23.02 or later

**Found by:** a model-run test on real daemons of Slurm 24.11 and 26.05.

**How it showed.** None of four healthy runs counted, and the study blamed the solver.

**Cause.** Since 23.02, `squeue` prints an exit code as `0:0`, or as nothing. Every line was dropped as unreadable, and a job that had no line was taken to have ended.

**Fix.** All three forms are read. A job has gone only if Slurm says nothing of it: a line that cannot be read is reported, and changes nothing.

**The same mistake elsewhere.** Three more assumptions about Slurm were wrong.

- With `SLURM_TIME_FORMAT`, a time need not begin with a digit, so a pre-emption was charged to the run. One function now removes the user's formats from each query about jobs' states.
- With `--export=NONE` among the options, a job lost the variables that name its attempt. Those are now added to whatever the user exports.
- A job that could never start, as with `QOSMinCpuNotSatisfied`, was awaited in silence. We went through the reasons in Slurm's source, and added those that concern one job alone.

**What failed.** Packed runs inherit the job's `--gpus` or `--gpus-per-task`. Removing `SLURM_GPUS` and `SLURM_GPUS_PER_TASK` changed nothing on 22.05, since a step inherits from the job itself. By hand, `--gpus-per-node` gave a step all of its node's GPUs. See [its own page](packed-runs-get-gpus-that-their-job-lacks.md).

**Tests:** `test_a_study_finishes_under_slurm_23_02_and_later` in `tests/reported/test_outside.py`; `tests/unit/launcher/slurm_scheduler_test.cpp`; and `test_a_job_that_is_kept_from_the_users_variables_still_has_its_own` in `tests/system/test_slurm.py`.
