# A joining host ignores the study's fixed ports

**How it shows.** With `server.base_port = 9000`, a host that joins by `quorra server` listens on any free ports, which a firewall for the fixed range would block.

**Found by.** A model's test of 0.6.0.

**Cause.** Only `quorra up` and `quorra run` read the key.

**Fix.** A new host that is given no `--base-port` takes the study's.

**Test.** `test_a_host_that_joins_has_the_studys_fixed_ports`.
