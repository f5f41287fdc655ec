# A solver of another release waits for an hour

**How it shows.** The command is upgraded, and the solver's own environment is not. Each attempt waits an hour in `attach`, while the status says "running".

**Found by.** A model's test of 0.6.0.

**Cause.** The library took the refused handshake for an outage, and the servers told nobody of it.

**Fix.** `attach` fails as soon as a peer with this study's id speaks another protocol. A run that has been admitted keeps waiting, since a greeting proves nothing, and a stranger on a dead coordinator's port
could otherwise end long runs. Old libraries cannot be mended, so each node also notes such callers in the roster, and `quorra status` and `quorra run` name the cause.

**Test.** `test_attach_fails_at_once_and_the_status_says_why`.
