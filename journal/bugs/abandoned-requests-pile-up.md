# A viewer's abandoned requests piled up without limit

**How it showed.** A viewer asked for `/v1/attempts?wait=10` with a body of 1 MiB, and hung up, 235 times a second. The
leader grew to 2.9 GB.

**Cause.** A request lives on when its connection is dropped, so the limit on connections did not bound requests. Each
kept its body, though a `GET` has no use for one.

**Fix.** No more requests with the viewer token may be unanswered than there may be connections, and further ones get
503. Those with the secret are not counted, so a viewer cannot shut out the launcher in this way. The body of a `GET` is
discarded.

**Test.** `test_a_viewers_requests_are_dropped_with_their_connections`.
