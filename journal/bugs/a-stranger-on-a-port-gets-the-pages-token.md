# Whoever took a dead coordinator's port got an open page's token

**How it showed.** With `tls = false`, a page went on asking for `/view/TOKEN/v1/status`. Another user who listened there could then read the study, and show the page any maps.

**Found by.** A model's reading of the documented limits.

**Cause.** The token was in every path, and any answer was believed.

**Fix.** The page [signs each request](../../docs/reference/http-api.md#signed-requests) for one coordinator's process, and believes only an answer that proves the signature was accepted.
It keeps its icon too, whose address has the token, and links only to living coordinators. No test shows the need for the first: headless Chromium did not ask again.

| Option | Why not, or why |
|---|---|
| Have the server prove itself, and then send the token | It may die between the two, and a browser repeats a request on a new connection. |
| Sign the request, and the answer's body | A stranger could pass requests on to a living coordinator, and read the maps. And plain HTTP has no `crypto.subtle`, so a script would hash every map. |
| **Sign the request for one process, which signs the signature** | Chosen, and the only one built. No other process accepts it, so a stranger gets neither an answer nor a proof. |

**What is left.** Opening or reloading a link sends the token, and runs whatever script comes back. Only TLS can prevent that, or stop someone who sits between a page and a living coordinator, as on the local port of a broken tunnel.

**Cost.** One more request for each coordinator that a page turns to. A page behind a tunnel must be reloaded if that is pointed at another coordinator.

**Tests.** The first two in `tests/reported/test_live_page.py`.
