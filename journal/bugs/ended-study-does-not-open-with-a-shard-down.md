# An ended study did not open while a shard was down

**How it showed.** `quorra.open` raised `Unavailable`, although the other shards' cells could be read.

**Found by.** Not recorded.

**Cause.** Once a study has ended, opening it asks every shard for the verdict on its error.

**Fix.** After its patience it opens, and `stated_error_verdict` says that not every cell could be checked.

**Test.** `test_an_ended_study_opens_although_a_shard_is_down`.
