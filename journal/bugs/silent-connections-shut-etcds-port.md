# Silent connections shut etcd's client port for good

**How it showed.** With a limit of 1,024 descriptors, a stranger opened 1,100 connections and sent nothing. Once the
coordinators had restarted, the study waited for etcd until the stranger left.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** etcd has no deadline for a client's handshake, and no limit on how many may be waiting.

**Fix.** [The member manager holds the port](one-tls-handshake-crashes-etcd.md), with the same `Listener` as a link's.
Callers who have not proved themselves have a quarter of the descriptors at most, and the oldest makes way.

**Test.** `test_silent_connections_to_etcd_do_not_stop_the_study`.
