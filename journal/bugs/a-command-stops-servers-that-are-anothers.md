# A command stops servers that are another's

**How it showed.** `quorra run` had started hosts with their own directories. An export on a host that was briefly cut off then stopped every node. So did a displaced `quorra run`, when its host returned. And a `quorra run` on a surviving host restarted its healthy ranks, which left no quorum.

**Found by.** A model-run audit of the whole cluster under faults.

**Cause.** Silence was taken for a stopped study, and a command remembered that it had started the servers without asking whether they were still its own.

**Fix.** [One rule](../starting.md#whose-the-servers-are): a command stops the servers only while the roster names it as their starter. A reader takes none that may be another host's, and a resuming command keeps its host's healthy nodes.

**Cost.** A command that ends asks the hosts with other directories once more, which takes up to 2 s if one is silent. Servers whose starter died on another host stay up after a reader, until `quorra down` or the next `quorra run`.

**Test.** `tests/audit/test_lifetime.py`, `AnotherHostsSilenceIsNoStop`, and three in `tests/reported/test_separate_hosts.py`.
