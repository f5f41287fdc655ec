# One small file was the only key to the whole study

**How it showed.** With `identity` or `secret` deleted, no command could open a study whose ranks were all whole. The
error said to copy the file from another host, but hosts that share a directory have no other.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Each existed once. `secret`, `restored-from` and `fingerprint` had no checksum either, so a changed bit was
believed.

**Fix.** These and `definition` have a sealed copy in `spare/`. It is written first and believed first, since scripts
need `secret` to stay plain. Any reader falls back by itself, and the owner's next command writes the damaged file again
and names it. Each start writes the spares afresh, so a cleaner of old files does not take both. Running nodes mend
nothing, or they would race with `rm -r`.

**Cost.** A new folder, and up to five more synced writes at each start. The spares are on the same disk: they do not
replace a backup.

**Test.** `test_one_lost_identity_file_does_not_lose_the_study`,
`test_every_small_file_is_rebuilt_from_its_spare_and_the_spare_from_it`, and
`Directory.NoDamageToOneFileChangesWhatIsRead`. Three older tests of the refusals now damage the spare too.
