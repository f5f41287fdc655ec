# A relay passed for a host that was down

**How it showed.** With TLS on, a stranger listened on a dead supervisor's port, and passed the bytes on to another
host's. `quorra boot` then refused to start the dead host, which seemed to be running.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** With TLS, the handshake did not compare addresses, so that address translation would work. Any node of the
study could thus answer for any other.

**Fix.** Each hello names the listener: the dialer's by the address that it dialled, and the listener's by the address
that it has published. They must agree. That holds for every kind of link, and still allows address translation, because
the sockets' own addresses play no part.

**Test.** `test_a_relay_does_not_pass_for_a_host_that_is_down` and `RealNetwork.ARelayCannotMakeOneNodePassForAnother`.
