# One unreadable block kept a rank out for ever

**How it showed.** One block of a shard's file gave EIO, which is how a bad sector shows. The rank left the study, and failed on the same
block at every restart. With two ranks no run counted again, although the other copy was sound.

**Found by.** The independent review of 0.3.0, in its reviews of the protocol, and of failing calls and races.

**Cause.** Only wrong bytes counted as damage. A failed read was a `DiskError`, which ends the rank.

**Fix.** EIO, EBADMSG and EUCLEAN from a read are `Unreadable`, a kind of `CorruptData`, so the usual repairs follow. But such an
error may pass, and on a shared file system it may strike every copy at once. So nothing unreadable is deleted while it could matter, and it is
tried again, and counts again if it is sound. A shard's file stays until a sound checkpoint is later than anything that it can hold, and a
handoff's until those epochs have all their copies. The ledger file is set aside until the rank has been given entries. A disk that cannot read
back a new file still ends its rank.

**Cost.** An unreadable file takes its room until the shard's next checkpoint. One failed read causes a repair that a second try might have saved.

**Test.** `test_one_unreadable_block_is_repaired_like_any_other_damage` and `test_one_unreadable_file_is_rebuilt`, and the scenario
`Durability.RankWhoseEveryFileIsUnreadableIsRebuilt`. For errors that pass:
three cases in `shard_store_test.cpp`, and the scenarios `Durability.NothingIsLostIfNoCopyCanBeReadForAWhile` and `Keeper.KeepsHandoffsThatCannotBeReadForAWhile`.
