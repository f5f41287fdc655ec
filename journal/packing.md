# Packing runs into allocations

**The problem.** With a Slurm job for each run, a run left its cores idle for 7.6 s, before any queueing. Few sites accept
4,000 such jobs, and other batch systems were not served at all.

## Who decides what runs where

Allocations come and go, so something must run in each. These were weighed, and only the last was built.

| Way | Against it |
|---|---|
| One launcher, which starts steps in every job from outside | Only Slurm allows that. |
| One launcher, and an agent in each allocation that takes its orders | A new protocol, with its own secret, its own timeouts, and its own recovery on both sides. Every refill would cross it twice. |
| A whole launcher in each allocation | Each asks the leader for the open attempts, so with many launchers each must ask less often. |

The ledger already gives each attempt to one claimant, so the launchers need no other agreement. **The window of a stated error**
seemed to need one, and does not. All take the runs in the same order, and an old view of the ledger only shows fewer of them as
done. So none claims a run that lies more than the window beyond those that are truly done. `concurrency` needs more: each launcher
[looks again after it has claimed](bugs/allocations-start-one-run-too-many.md), and gives back what does not fit.

What the ledger does not know goes into one small file for each launcher, its *post*: its slots, its jobs, its time left, and its
cores' time. A post that stops changing means that its allocation has gone. The first launcher then gives up only the attempts that
never attached, and leaves the others to the servers. So a wrong suspicion, as when the file system stalls, kills no computing run.

## Was it the solver or the node?

A lost node must cost no attempt, and a crash must cost one. Each batch system reports a lost node differently, and most only
after minutes. So when a job ends uncounted, the launcher starts `cat` on each of its nodes, by the command that starts runs.
A node where that fails gets no more runs, and is checked again at growing intervals. A mistake in the command is found in the same way.

**A wrong guess.** At first only a job with a bad exit code was looked into. But when Slurm 22.05 takes a node down under a step,
`srun` exits with 0, and the first test on real Slurm charged two runs for it. Now every uncounted job is looked into, and a check
must print its sign of life.

The servers know nothing of nodes, and charge such an attempt at once. If it was the run's last, the run looks failed until it
is excused, and another could take its place in the window. So a failed run keeps that place for a minute and a half or more.

## What we gave up

- **Slurm does not choose the cores.** Steps must overlap, or Slurm would hold a run's cores until its solver had exited. Runs that
  share a node are therefore not bound to cores, and the kernel places them.
- **A run's length is a guess,** unless the study file gives it: a tenth more than the longest of the last twenty. The longest of all
  would let one outlier make short allocations useless. A guess that is too short costs only cores that would have stood idle.

## Packing, measured

These are from a busy machine, at a load average of 45 to 410. An idle one gave 0.205.

| `packing` | `idle_s_per_run`, against 0.5 |
|---|---|
| As it stands, ten times | 0.39 to **1.14**; the median was **0.60** |
| With `HWLOC_COMPONENTS=-x86`, twice | 0.18, 0.26 |
| `--one-job-each`, with an empty queue, twice | 1.2, 1.8 |

Nearly all of that is Slurm's start of a step: a bare `srun --mpi=pmix` took 0.25 to 0.78 s at the same load. The second row spares
Slurm its visit to each core in turn, which is slow when they are all busy. A run that ends while there is no leader waits longer
for its successor; the longest wait of all was 6.4 s. In one of the ten, a solver seems to have stood still for about five minutes before it attached, outside Quorra's calls.
In four runs of `packing-faults`, 92 faults cost no run an attempt, and the window was kept.

## The smaller rules

The servers go on one node for each server rank, and on at least three, unless `--server-nodes` says otherwise. A run spans nodes only if none has room for it.
One with GPUs stays on one node, or takes whole nodes.

With a Slurm job for each run, a job asks for `--gpus` itself, and its slot is 0. The next job is submitted when the last is acknowledged. The jobs are all named `quorra-` followed by the study's
[timeline](../docs/operating/backups.md#timelines), and each job's comment gives its run and attempt. Slurm's accounting is not needed.
The study's directory must be on a file system that the compute nodes share, and the servers must listen at an address
that those nodes can reach.

If Slurm refuses a job, the launcher shows the refusal and tries again, after 1 s, 2 s, 4 s and so on up to two minutes.
A plain mistake, such as a partition that does not exist or a time beyond its limit, stops the study.
