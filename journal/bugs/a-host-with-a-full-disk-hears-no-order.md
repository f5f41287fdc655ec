# A host with a full or failed disk hears no order

**How it shows.** The drain of such a host exits with 2 after a minute, and its retired coordinator goes on running. `quorra down` leaves its nodes up.
After an edit elsewhere, the host keeps a `maps.nc` that has a withdrawn run, and its `quorra boot` fails.

**Found by.** A model's test of 0.6.0.

**Cause.** A merge of the roster remembered an item only after writing it, and stopped at the first that could not be written. A new host's items need new files, and come early in the order of keys.

**Fix.** What a host hears from others is remembered, and written as soon as it can be. The exchange goes on, so the supervisor acts on what it has heard. A command's own changes must still be written, in order, or it fails.

**Test.** `ReplicatedMap.AnItemThatCannotBeWrittenHoldsUpNoOtherAndIsWrittenLater` and `RosterTest.ADraftIsStoredThoughWhatItHeardFromOthersCannotBe`.

**Likewise,** the first reader of a study that `quorra up` had started needed a new roster item, and failed on a full disk. Each start now makes that item.
`test_full_disk_starts.py` shows it. Its other test is an open bug: an edit that was accepted on a full disk cannot be cached, so the next start takes it for a new one, which it cannot store.
