# An export waited for servers that had been stopped

**How it showed.** During `quorra export` the study was stopped, by `quorra down` or by the end of the command that had started it. The export failed only after 2 minutes. While it waited, for this or any other reason, Ctrl-C did nothing.

**Found by.** A tester of the operator's tools.

**Cause.** The export took every silence for a failover, and looked for a signal only after each block.

**Fix.** While an answer is late, it looks for a signal, and at the roster. If the servers are no longer wanted, and no coordinator answers, it fails and says why.
It does not start them again, since whoever stopped them may be making a backup.

**Cost.** An export no longer outlasts a `quorra down` that is soon followed by `quorra up`.

**Test.** `test_an_export_does_not_wait_on_in_vain`.
