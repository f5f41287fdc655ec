# One viewer could shut all other viewers out

**How it showed.** A viewer sent 600 requests for `/v1/attempts?wait=10`. Every other request with the viewer token got 503 for those 10 s, and so
did the owner's own reads through a standby, which uses that token.

**Found by.** Not recorded.

**Cause.** Requests that only wait for news could take all 512 places for viewers' unanswered requests.

**Fix.** They may take a quarter. Beyond that, a viewer's `wait` is ignored, and the answer comes at once.

**Test.** `test_a_viewer_who_waits_for_news_does_not_shut_other_viewers_out`.
