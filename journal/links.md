# Links: what a byte costs, and whom to let in

> **Superseded in part.** Every link is now encrypted, [in records of its own](crowds.md).

Since 0.4.0 every link is encrypted, [now in records of its own](crowds.md): binding the proofs to an address, as described below,
[was not enough](bugs/relay-takes-over-authenticated-link.md).

**The problem.** The whole server has about 4 ns for each value, and a float32 value is four bytes on
the wire. Receiving is the one cost that no estimator can avoid.

**The design.** Bulk is read by the kernel straight into a pooled buffer, and the same call reads up
to 16 KiB of whatever follows, so a frame's head costs no call of its own. That scratch space is on
the stack. 9,900 links, with both ends in one process, opened and carried a frame in 2.2 s and took
23 MB, or 1.2 KB an end. (The descriptor limit allowed no more.)

## Measurements

`experiment-link-cost [PACE]`: 16 links on loopback, in CPU nanoseconds a byte. The machine was busy
(load 35 to 45 on 32 cores), so only large differences count. Each cell is the range of three rounds.

| Paced (`25`) | Receiver | Sender | Receiver, without `SO_RCVLOWAT` |
|---|---|---|---|
| Plain, 250 KB frames | 0.33–0.38 | 0.46–0.52 | 0.35–0.41 |
| Plain, 1 MB | 0.32–0.38 | 0.45–0.50 | 0.36–0.38 |
| TLS, 250 KB | 1.14–1.19 | 1.30–1.34 | 1.15–1.23 |
| TLS, 1 MB | 1.13–1.20 | 1.29–1.39 | 1.13–1.41 |

**`SO_RCVLOWAT`** lets the loop sleep until the rest of a bulk, or 512 KiB of it, has arrived. We
expected a large gain, and got about 6% at best. With the receiver saturated it was no gain at all:
0.55–0.71 with it against 0.39–0.59 without, at 250 KB, in runs that were not side by side. Loopback
delivers 64 KB at a time, so there are few wake-ups to save. It stays because a real network delivers
less at a time, but that is unmeasured. It has a trap: a trickle wakes nobody, and would look like
silence. So `last_heard()` asks the kernel how much is waiting.

**TLS** adds 0.8 ns a byte on each side. That would nearly double the server's budget for a value, so
it is an option. Records are gathered 256 KiB to a system call, through our own OpenSSL transport,
which the solver's library needs anyway: OpenSSL's own raises SIGPIPE. Kernel TLS was not tried.

## The handshake

The first plan was a bare challenge and response. It fails against an ordinary user: listen at the
port of a rank that has died, pass a solver's handshake on to a live rank, and the connection is
yours. A MAC on every frame would cure that, but HMAC-SHA256 runs at 1.4 GB/s, so it would cost about
what TLS does. Instead the proofs cover the listener's address as each side sees it, which is free.
The price is that proxies and address translation need TLS.

Links use a pre-shared key for TLS, not certificates. The plain handshake has already made a fresh
shared key, and can say clearly that the secret or the study is wrong, which a TLS alert cannot.

One bug cost time: a server that has no certificate, but is told to verify its peer, silently dropped
every pre-shared-key handshake. Only the client verifies now.
