# One interface for each field

## The problem

A rank knew one kind of field: an estimator with a state in memory, saved whole in checkpoints. `keep_values` did not fit, so it went round the estimator.
`LiveShard::fold`, `Shard` and `Reads::answer` each tested for it, and a read took one of four paths. A field that is coded at the solver, and whose state stays
on disk, would have been a second such exception. Its prototype tested a global switch in eight of the rank's files.

## The options

1. **Make the new field an `Estimator`,** as the prototype did. Its `fold` and `save` could only fail a check, and it carried the previous step's codes
   in the place of a supplement. An `Estimator` sees one slab and no files, and a chain of steps is neither.
2. **Give `Estimator` the files.** That would put I/O into the one folder that has none, and on which the solver's library depends.
3. **An interface in the rank, above `Estimator`.** We chose this: [`FieldArithmetic`](../src/rank/fields/field_arithmetic.h).

A field folds a bundle into a record's section, writes its sections of a checkpoint, says what a read needs, and answers it. `Reads` gathers those needs
without knowing why: a state, a recipe, the archives or the manifest. `keep_values` wraps any other field. One function chooses among the kinds.

`Shard` asks two things of the fields. If one `needs_log`, memory cannot replace a damaged record, and readers need the records that a full disk refused.
Both rules already existed for kept values. If one `keeps_runs`, a checkpoint must wait for the archives.

The block of windows that held kept values moved to a file of its own, because a binned field needs the same thing: a directory of separately checksummed pieces,
so that one cell's series does not read a whole log.

## The evidence that no bit changed

We replayed seeds 1 to 20 of the simulation before and after the move, each with and without `--keep-values`, and compared the whole traces.
They differed only in the wording of one refusal, since two refusals had become one. The simulation's checker compares every answer with the scalar estimator's, bit for bit,
and the stored studies of every format are opened and extended by the tests.

## What we left

A kept field with moments still has the estimator lay out the whole answer, and then overwrites the exact maps in it. Splitting the question would save only
the estimator's percentiles in a read that also scans every run's values.
