# `quorra down` succeeded while nodes went on running

**How it showed.** It exited with 0 if a host had just lost its supervisor, if a rank had been replaced while its host
was cut off, and if `--host` named another machine.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** A supervisor's closed port was taken for a stopped host. A node that had been given to another host was
nobody's to stop. `--host` was not checked.

**Fix.** `down` also tries the port of each node of such a host, and goes on until all are closed. A node stops once the
roster gives it to another host. `--host` must name a host of the study, which must be found stopped afterwards.

A node whose heartbeat has stopped counts as running while its port accepts connections.

**Cost.** If some other program has taken a stopped node's port on a host with its own directory, and says nothing,
`down` exits with 1 after 30 s.

**Test.** `test_down_succeeds_only_if_the_nodes_have_stopped`.

**Deleted locks.** `down` still succeeded while another host was frozen, if its locks' files had been deleted. It now calls
the nodes of a silent host that have no such file, as `test_down_fails_while_another_host_is_frozen_though_its_lock_files_are_gone`
shows. [A machine that accepts no call](down-takes-frozen-host-for-one-that-is-off.md) came later.
