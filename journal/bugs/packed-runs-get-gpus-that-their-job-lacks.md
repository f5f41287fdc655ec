# Packed runs were given GPUs that their job did not have

**Found by:** a model-run test on real Slurm daemons, with device files for GPUs.

**How it showed.** A job had GPUs 2 and 3 on one node, and 0 and 1 on another, where runs were told to use 2 and 3. With `--gpus-per-task`, runs were told of GPUs that their steps lacked. With `--gpus`, no run started.

**Cause.** The launcher's own list was used for every node. And a step that asks for no GPUs inherits the request of the whole job.

**Fix.** Each step asks for the number that `scontrol` says the job has on every node, unless the user's options ask for something. The rank's script takes its slot's share of the list that it finds on its node.

**The same mistake elsewhere.** With `--gpus`, servers on other nodes did not start either. Their steps now ask for one GPU. And `HIP_VISIBLE_DEVICES` now counts within `ROCR_VISIBLE_DEVICES`, which Slurm sets too. No real GPU was tried.

**What failed.** We first asked for each node's own number. Slurm 22.05 refuses that if another of the job's nodes has fewer. `--gres=none` for the servers was refused if the job had `--gpus-per-node` or `--ntasks-per-gpu`.

**Cost.** If a job has more GPUs on some nodes, the extra ones are idle. Each launcher calls `scontrol` once more.

**Tests:** the three of packed runs' GPUs in `tests/reported/test_outside.py`, on Slurm 22.05 and 24.11.
