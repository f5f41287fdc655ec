# A dataset that was opened before the first run ended another reader's snapshot

**How it showed.** With a dataset open at epoch 0, the older of two later snapshots gave 410.

**Found by.** A model-run test of the ranks' files.

**Cause.** The pin of epoch 0 took one of the two places for old checkpoints, though it needs no file.

**Fix.** It takes none.

**Test.** `ShardStoreTest.APinOfNoRunsTakesNoOtherPinsPlace`.
