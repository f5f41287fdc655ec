# Users' options and scripts defeated the way that ranks are started

**Found by:** a model-run test of [the fix for packed runs' GPUs](packed-runs-get-gpus-that-their-job-lacks.md), on real daemons of Slurm 22.05 and 24.11.

| How it showed | Cause | Fix |
|---|---|---|
| With `gpus_per_run`, and `--gpus-per-task=1` or `--gres=gpu:1` in `runs.packed.options`, every attempt failed unless it had slot 0. | Slurm gives all overlapping steps the same GPU. | Where runs share a node's GPUs, such requests are left out. A run that has whole nodes keeps them. |
| `eval "$QUORRA_LAUNCH ./solver"` started the solver once, on the launcher's node. This needed a path with a space, or a folder that strangers can exchange. | There the variable holds the rank's script, whose semicolons ended the command. | The text is quoted so that it works whether or not a shell reads it first. It has no wildcard either, for `nullglob` to remove. |
| `$QUORRA_LAUNCH solver` no longer found `./solver`. | `srun` and `mpirun` look in the present directory, but a shell does not. | The rank's script looks there last. |
| `--array` and `--wait` in `runs.slurm.options` reached `sbatch`. | Options were not checked. An array's elements share one work directory, and waiting holds up the launcher. | The study stops before any job is submitted, and names the option. |

**Cost.** A dropped request may name a type of GPU. Runs then use any that the job has.

**Tests:** `test_packed_runs_whose_options_ask_for_a_gpu_get_one_each`, `test_a_scripts_ranks_are_launched_however_it_spells_the_command` and `test_an_attempt_is_neither_an_array_nor_waited_for`.
