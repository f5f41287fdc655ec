# One TLS handshake from a stranger crashed etcd

**How it showed.** A stranger offered two self-made certificates of one name, the second with an Ed448 key, and etcd
panicked. One such handshake a second all but stopped a study.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** Strangers' bytes reached Go's parser of certificates, which has this fault (CVE-2024-24783) in the Go that
built Debian 12's etcd. They could also reach it from a dead member's port, when etcd dialled that.

**Fix.** etcd has only Unix sockets. Its member manager holds the two ports, and a `Gate` carries each connection once
OpenSSL has checked the far end's certificate. A member's peer URL names a socket, which every other member manager
provides in its own etcd's work directory, so the paths are short however deep the study is. The sockets are in a
private folder in `/tmp`, since the study's file system may not hold sockets, and programs that copy a study would
stumble on them. etcd has no time limit on reading from a Unix socket, so the gate closes a connection between members
after 5 s of silence, as etcd did.

**Cost.** Each of etcd's messages passes through one more process at each end. A member whose manager is paused is cut
off. A manager that is killed leaves a folder of empty sockets, which a later one removes. The managers' status has one
more field.

**Test.** `test_one_tls_handshake_does_not_crash_etcd`, `test_etcd_itself_neither_listens_nor_dials_on_the_network`, and
`tests/unit/cluster/etcd`.
