# The drain of a rank that had yet to join failed other requests

**Found by:** a model-run test of [that drain's fix](rank-that-was-drained-before-joining-gets-shards.md).

**How it showed.** While 60 such ranks were drained, 49 of 761 requests for the status got a 503 that said `unordered_map::at`.

**Cause.** The leader keeps a view of each member. Members used to enter the ledger only after calling, so they had one. A drained stranger got its view only in the leader's next step, and the study's health could be asked for in between. A timer asks for it too, outside any request.

**Fix.** The view is made as the entry is appended.

**Test:** `tests/system/test_early_drains.py`.
