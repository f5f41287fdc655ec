# Trusting a coordinator

## The problem

The HTTP API checked its clients, but no client checked the API. When a coordinator stops, its port is
free to any user of the machine, and the study's directory still names it. A few lines of Python that
listened there made `quorra export` overwrite maps.nc with 666 in every cell. A standby passed the raw
secret on to a dead leader's port, and a run id out of range crashed the launcher.

The wrong guess was that the danger lay in what a stranger might *learn*. Session tokens, each good for
one process only, were meant to make that worthless. They did nothing about what a stranger might *say*,
and the example launcher and the standby did not use them.

## The options

| Option | Verdict |
|---|---|
| Sign each answer with a key from the secret | Not tried. It is a second protocol of our own, to be written in C++, in Python and in every lab's launcher. |
| Turn `server.tls` on for everyone | Not tried. It also encrypts the solvers' links, at 3 ns a value on each side, and breaks every script and link that uses `http:`. |
| A second port for TLS | Not tried. It is one more port to open and to announce, and `url` would no longer be the whole address. |
| TLS and plain HTTP on one port, told apart by the first bytes | Chosen. The study already had an authority, derived from its secret. Old scripts go on working, and `curl --cacert` makes them safe. |

Clients send the secret inside TLS, and only to a server that has shown that it holds the secret
already. Client certificates would keep it off the wire altogether, but Python's standard library
cannot issue one, so there would be two ways in.

Three things needed more than TLS.

- **A link has no authority file.** `quorra.open(link)` has only the viewer token. A fingerprint in the
  link would be lost by scripts that append a path to it. So the server offers its authority signed
  with the token, as kubeadm does for a joining node. Whoever else has the token can forge that, and
  [security.md](../docs/operating/security.md#the-http-api) says so.
- **A stranger can pass the bytes on** to the real leader. TLS is satisfied, and the stranger can then
  delay every answer. At first each response named the server's URL, for the client to compare. But a
  standby relays the leader's response byte for byte, so an honest standby would have looked like a
  stranger. Now the request names the URL that was dialled, and any other server refuses it unread.
- **A stranger can say nothing.** The test of this took 35 s, because a standby gave the handshake the
  30 s that it gives the leader's answer. The handshake now has 2 s, and the test takes 11 s.

## What TLS costs

A study of 4 million cells and 2 steps, on 4 ranks, over loopback. The machine was busy with other work
(a load of about 35 on 32 cores), so CPU times are steadier than wall times. Each figure is the range
over two studies, of the median of five requests for wall time and of their mean for CPU time.

| | Plain | TLS | The coordinator's CPU, plain | With TLS |
|---|---|---|---|---|
| A 160 MB map, to curl | 0.08 s | 0.21 to 0.22 s | 0.05 to 0.06 s | 0.16 to 0.17 s |
| 80 MB, to Python | 0.19 s | 0.24 to 0.33 s | 0.03 s | 0.09 s |
| One cell's series, to Python | 12 to 14 ms | 23 to 31 ms | 1 to 2 ms | 6 to 7 ms |
| `quorra status --json` | 39 to 44 ms | 60 ms | 3 ms | 8 ms |
| An export of 736 MB, a packet for each record | 1.2 s | 2.6 s | 0.39 s | 1.95 s |
| The same, with `TCP_CORK` | | 1.8 to 2.3 s | | 1.15 to 1.26 s |

Asio writes one 16 kB record in each system call. With eight readers, sending each as its own packet
cost about as much as the rest of TLS, so the socket is now corked until a write's last record. One
reader gains little from that. What remains is about 0.9 ns a byte, on the server's one thread, which
bounds an export at roughly 1 GB/s. Several threads would lift that bound; they were not tried.

## Checking the answers

An authentic coordinator may still be of another version, or have a bug. The commands index JSON
freely, so each route's answer is checked once, where it enters (`api/client/decoding.cpp`), instead of at
each use. JSON Schema would have been one more library, and cannot say that a manifest's length is its
`runs`. What depends on earlier answers, such as a run that commits twice, is checked by the launcher's
`RunBook` before it changes anything. With that check taken out, the `launcher` fuzzer finds the
memory error within 40 s from its seeds alone.

## One client library

There were two HTTP clients: cpp-httplib for the API, and our own on http-parser for etcd. libcurl
replaces both, since it can block or run on a loop, and takes certificates from memory. NetCDF and HDF5
were loading it already. Its progress callback also let the launcher drop the thread that it started for
each request, only so as to be able to abandon it.

libcurl has one habit that is unsafe here. If a connection that it has reused closes without an answer,
it sends the request again, even a POST. An etcd transaction could then take effect and be reported as
refused. `curl::Transfer` aborts a second sending, and its test fails without that. A read that etcd
confirms takes 6 to 7 ms with either client, on that busy machine.

## Under load

A study of 600 runs, 16 at once, had its leader killed six times, and each time a stranger held the port
for 6 s, forging, passing bytes on or saying nothing. Meanwhile three Python readers and an export asked
without pause. All 369 reads and 136 exports matched the reference estimator bit for bit, and none failed.
The strangers took 557 connections and saw no credential.
