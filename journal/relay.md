# A relay for solvers that can reach only one port

[The guide](../docs/operating/servers.md#solvers-behind-a-firewall) says how to use it, and [relay_opening.h](../src/platform/os/relay_opening.h) has the bytes.

## The problem

A run calls the leader and every rank, each at its own port. With a firewall that let solvers reach only the coordinators, a run was still waiting after 100 s.
`base_port` gives a range that a firewall can name, but a load balancer, an ssh tunnel or a gateway offers one address and one port.

## The choices

Only the chosen design was built, so the other options have reasons but no figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which process relays? | Each host's supervisor, on a thread of its own. It already follows the list of servers, is restarted by them, and holds nothing that an answer depends on. | The coordinator, on its present port: coordinators move between hosts, and the leader's loop must stay free for acknowledgments. A new kind of node would need a place in the roster, drains, restores and the status. |
| What does it pass on? | The bytes of an ordinary link, whose keys it does not have. | Frames, decrypted and encrypted again: that would cost two more passes of the cipher, and the relay would have to know the protocol. |
| How does it learn the server? | The caller proves that it has the study's secret, and then names the server. | A link's first bytes already have a hash of the server's address, which would save two round trips. But anyone could then have the relay open connections to the ranks. And the caller could not tell a dead server from a dead relay. |
| Could a stock proxy do it? | No. | SOCKS or `CONNECT` would let the site run one, but it would not follow ranks that join or move, and would have to be allowed to call any port. A plain TCP forwarder in front of the relay does work. |
| Where do bytes wait? | In the kernel. The relay peeks at what has arrived, writes what the other side takes, and skips that much. All links share one buffer of 256 KiB. | A buffer for each link would be 5 GB at 10,000 links of that size, in both directions. `splice` needs a pipe, and so two more descriptors, for each link that is held up. |
| Which relay does a solver call? | The one on the server's own host, if it is listed, so that the values cross the network once. | Trying the server directly first: a firewall that drops packets would cost each link a timeout. |

**A relay must not change what a link can tell.** Solvers treat a machine that has taken a call differently from one that has not, and keep their place in a busy leader's line for up to 15 minutes ([crowds](crowds.md)).
So the relay answers only when the server's machine has taken its call, probes that machine as the solver would have, and passes on a scout's half-closed call.
A relay that closed both sides at the first end would have told every scout that it had been served.

**A full relay must not stop a study.** A run calls the leader first, and the ranks later. If calls to the leader could take every place, no run could finish and give one back.
So those may take only one place in 1 + the number of ranks.

## What it costs

These were taken on four cores of a busy machine. The first table has medians of three batches of 100 runs, in turn, from `scripts/bench relay --runs 700 --absolute-error 0.01`. Solvers, relay and ranks all shared those cores.

| | Direct | Relayed |
|---|---|---|
| The supervisor's CPU, in ns for a value of 1.16 bytes | 0.04 | 1.11 |
| Runs a second | 22.6 | 19.3 |
| With a round trip of 40 ms, and five runs of 100 MB: attach; finish | 0.21 s; 1.24 s | 0.28 s; 1.41 s |

So one relay carries about 1 GB/s on a core, and a link takes two more round trips to open. Lockgate's codes, at 0.33 GB/s, would need a third of a core. As floats it would need four relays.

| Trial | Runs lost | The longest `finish` |
|---|---|---|
| The only relay is killed, in the benchmark above | 0 of 100 | 8.4 s, beside 2.9 s |
| Three hosts behind a firewall that passes only port 7000, with 30 runs at once. Two relays, a rank and the leader are killed in turn. | 0 of 240 | 0.6 s |
| The same hosts with one relay, which has 400 descriptors for 80 runs at once | 0 of 240 | 37 s, and 46 s to attach |

## What it does not do

- It relays only solvers' links. The page, the HTTP API and hosts that join still need their own ports.
- A port that is taken is reported in the supervisor's log, and in the solvers' errors, but not by `quorra up`. It must not stop the supervisor, or a stranger's socket could keep dead ranks from being restarted.
