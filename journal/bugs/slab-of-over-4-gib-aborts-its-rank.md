# A slab of over 4 GiB aborted its rank at every checkpoint

**How it showed.** A study with one step, millions of cells and a small `error` was accepted, and counted hundreds of runs. At its first checkpoint
the rank aborted, and did so again after each restart.

**Found by.** The independent review of 0.3.0, in its reviews of the protocol, of large studies, and of the statistics.

**Cause.** Shards were cut by their number of series, as if each took 128 bytes. With `error` one may take kilobytes, and a saved slab's size has 32 bits.

**Fix.** A study gets enough shards to keep every slab within 512 MiB at its planned run count. An extension that would take a slab beyond
2 GiB is refused, since shards cannot be cut again.

**Cost.** Such a study has more shards.

**Test.** `test_no_slab_outgrows_the_4_gibibytes_that_a_checkpoint_can_hold` weighs real checkpoints of the same series, and scales them to the large study's shards.
