# A study from Python

## The problem

An engineer with a Python model and a SALib sample had to write a study file, a CSV table and a script that calls `attach`, and then go to a shell.

## Decisions

**`Study` is a client, and adds nothing to the servers.** It writes a study file and a table in the study's own directory, and gives `quorra up`.
Each call of the function is an ordinary attempt, made in the executor's worker, so no values are pickled. Giving Quorra's launcher a command would have cost a new interpreter for each run, and ruled out notebooks and other executors.

**Which samples are new?** A script that is run again after a crash must not count its samples twice, and a second call must add its own.

| Rule | Why not |
|---|---|
| By position: the first call has the first runs | A new script that only adds samples is refused, and a notebook's cell that is run again counts twice. |
| By row: a row that the study has is the same run | A second batch of a discrete input would mostly be dropped, which biases the maps in silence. |
| By whole batch: an earlier call's samples, whole and in order, at the start of this call's | This was our first choice. But a trial of rows 5 and 6 before all 12 gave 14 runs, and sorting the samples doubled every run. |
| **By row between batches that repeat no row, and otherwise by whole batch** | We chose this. A batch of discrete inputs nearly always repeats a row of its own before it meets another batch's. Only tiny batches can match by chance. |

**One model in each map.** The servers already refuse a changed model, so the function's digest is offered as the model. It is taken from the byte code, since a function typed at a prompt has no source.
Our first digest had only the function's own code. That missed the commonest edit, of a constant or a helper beside it, so it now follows those. It leaves out global lists and arrays, which are often scratch space and would be refused falsely.
Later trials mixed two models through a global dictionary of settings, a bound pandas Series, and a second call that had other `cell_ids`. The digest now covers all three.

## Trials

These are single trials, on three cores of a busy machine. With 3,000 samples from SALib's Latin hypercube, Ishigami's function gave first-order indices of 0.311, 0.443 and 0, where the true ones are 0.314, 0.442 and 0.
Its five percentiles were within 0.008 of the exact ones, at a stated error of 0.01. Sixteen worker processes counted those runs in 29 s, with the servers' start. One after another, a trivial run took about 30 ms, which is its handshakes and its commit.
So Quorra suits models that take a second or more, or whose output is large.

## What is left

A study with sensitivity cannot be given more samples, because its table defines its inputs' distributions. It is refused, and nothing is changed.
