# A viewer's abandoned requests piled up without limit

**How it showed.** A viewer asked for `/v1/attempts?wait=10` with a body of 1 MiB, and hung up, 235 times a second. The
leader grew to 2.9 GB.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** A request lives on when its connection is dropped, so the limit on connections did not bound requests. Each
kept its body, though a `GET` has no use for one.

**Fix.** No more requests with the viewer token may be unanswered than there may be connections, and further ones get
503. Those with the secret are not counted, so a viewer cannot shut out the launcher in this way. The body of a `GET` is
discarded.

**Test.** `test_a_viewers_requests_are_dropped_with_their_connections`.

**Unfinished requests.** A viewer could still make a coordinator hold 1 GB, with 512 requests that had thousands of
parameters and most of a body. A GET's body is now thrown away as it arrives, and a request may have 64 parameters.
`test_a_viewers_unfinished_requests_take_little_memory` shows it.
