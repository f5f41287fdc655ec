# A stranger could take over a link, and run commands as the study's owner

**How it showed.** With the default settings, another user listened on a stopped node's port, accepted one caller, and
passed its handshake on to the node when that came back to the same port. The link was then the stranger's, who posted a
new study file, whose command the launcher ran. Relaying `127.0.0.1` from one login node to another did the same, with
no restart.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** Only the listener's address bound the proofs to a connection, and nothing after the handshake was
authenticated.

**Fix.** Every link uses TLS, keyed by its handshake. The plain mode is deleted, and with it the lending of a solver's
pages to the kernel, which needed plain bytes. `server.tls` now only makes the coordinators refuse plain HTTP.

**Cost.** Processor time. In `experiment-link-cost 25`, on a busy machine, receiving a byte went from 0.15 ns to 0.65,
and sending one from 0.2 to 0.7. That is about 2 ns more for a float32 value at each end, and a solver that used to lend
its pages loses a little more. Opening a link takes one more round trip and a key exchange. A link that is in the middle
of a record holds a buffer of 64 KiB. The hello has a new layout.

**Test.** `test_a_stranger_on_a_stopped_nodes_port_gets_no_command_run`,
`test_a_stranger_on_another_login_node_cannot_rewrite_the_study` and `RealNetwork.ARelayCanNeitherReadNorAlter`.
