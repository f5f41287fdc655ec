# An open dataset kept `kept_disk` spent

**How it showed.** The status said to add ranks. With twice as many, the study still acknowledged nothing while a dataset was open.

**Found by.** A model-run test of the core.

**Cause.** A rank keeps a shard that has moved away for as long as a pin needs it, and its kept values count against the budget.

**Fix.** A rank whose budget is spent lets such copies go, as one that is short of disk does.

**Cost.** That snapshot may expire.

**Test.** `test_an_open_dataset_does_not_keep_kept_disk_spent`.
