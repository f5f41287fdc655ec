# A pinned epoch was lost when its former holder came back on another port

**How it showed.** Shards moved to new ranks while a dataset was open. The old ranks restarted, and found their ports
taken. The dataset then raised `Expired`, although they still had its epoch.

**Found by.** A tester, reading, and then a test.

**Cause.** Readers remembered former holders by their addresses alone. And Python's reader gave up without asking for a
newer placement.

**Fix.** A placement gives every rank's address, and readers follow the changes. Python's reader asks for the placement
before it believes a 410.

**Cost.** One more request before a 410. `/v1/holders` has one more member.

**Test.** `test_a_dataset_keeps_its_epoch_when_ranks_join[True]` and
`Gathering.FormerHolderIsFoundAgainAfterARestartAtAnotherAddress`.
