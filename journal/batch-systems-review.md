# What Quorra assumes of batch systems

Slurm once changed a format, and [no study finished](bugs/no-study-finishes-under-current-slurm.md). So a model that had written none of `allocation.cpp`, `slurm_scheduler.cpp` or `packed_scheduler.cpp` read them against Slurm's source, as it stands before 27.05, and the manual of LSF's `bjobs`.

## Mismatches that are mended

The tests are in `tests/unit/launcher/slurm_scheduler_test.cpp`, with imitated tools. [GPUs](bugs/packed-runs-get-gpus-that-their-job-lacks.md) have their own page.

| Assumed | In fact | Harm | Fix |
|---|---|---|---|
| `$SLURM_JOB_ID` names one job. | One element of an array has the array's id, which names them all. | It went by another element's end and pre-emption. | It asks for `ID_INDEX`. |
| `squeue -j` lists the job. | `SQUEUE_PARTITION` and its like still filter. | The allocation's end was unknown. | Every query drops the user's filters. Those about our own job drop `SLURM_CLUSTERS` too. |
| `sbatch` submits one job, and returns. | Not with `SBATCH_ARRAY_INX` or `SBATCH_WAIT`. | Several solvers in one work directory, or a stalled launcher. | Both are dropped. |
| LSF gives a limit in minutes. | With `LSB_HMS_TIME_FORMAT`, it gives `12:00:00`. | No end was known, or a host called `n1.lab` was read as one minute. | Both forms are read. |

## What holds

- All of Slurm's final states are known. Any other state is never taken for an end, though brief ones such as `SIGNALING` pass for queued.
- The forms of `exit_code`, `PreemptTime` and the time left are read, with `UNLIMITED` and `NOT_SET`.
- Quorra's options override `SBATCH_JOB_NAME`, `SBATCH_OUTPUT`, `SBATCH_EXPORT` and `SBATCH_REQUEUE`. It never calls `sacct`.
- Under PBS, LSF and Grid Engine, no job's state is read: only a node file and a time limit. A limit that cannot be read is unknown, and ends nothing.

## Not checked

PBS and Grid Engine were not compared with their manuals or source. Grid Engine has a test on real daemons, but PBS and LSF have none.
Of the variables that `srun` reads, only those for a step's size and GPUs are dropped.
