# Long lists

**The problem.** Maps had a budget of memory, and the lists that grow with the runs had none. Every `quorra.open` asks for one.
We tried a study of 40,000 runs with 30 parameters, each run with one lost attempt, so that `/v1/runs` is 44 MB. 64 readers asked for one
thing as fast as they could for 6 s, while a solver sent one small run after another. The machine was busy with other work.

| All ask for | Before | After |
|---|---|---|
| `/v1/epochs` (few epochs) | Harmless | The same |
| `/v1/runs?state=failed`, which is empty | A run took up to 1.5 s | 0.26 s |
| `/v1/attempts?cursor=0` | 2.7 GB; 44 of 142 answers cut short; a run took 6.8 s | 0.66 GB; 737 answers, all whole; 0.09 s |
| `/v1/runs` | 8.8 GB; 8 whole answers of 66; **the leader lost its term** | 0.87 GB; 160 answers, all whole; 0.14 s |
| `/v1/runs`, each from another `first` | 8 whole answers of 64; the leader lost its term | 1.2 GB; 19 answers, and 51 told to ask again; 0.08 s |

Memory is the leader's peak so far. Each request copied its records on the coordinator's loop, and built a tree of JSON several times the size of its
text, on as many threads as there were cores. The server then closed connections to keep within its budget for unsent text.

**What we did.** A list is written item by item. Long ones take turns, and a turn answers all who were waiting with the same request. The ledger is read
when the turn comes, so nobody gets an answer older than their request. Short lists skip the queue, because the launcher lives on them.

**Not built.** A default `limit` would silently shorten the answers of existing scripts. The cache that maps share is keyed by epoch, and a run's state changes without one.

**A wrong guess.** We first counted a list as short by its length alone. But the empty list of failed runs had been stalling commits too, since finding it walks every run on the
coordinator's loop. So a long search also takes its turn.

A snapshot and the list of epochs have a number for each run at most, and were left alone. Reading the code showed one more cost that grows with the runs: a claim by `count` shuffled all of
them afresh, on the same loop. The order is now kept.

## The limits in full

These are the details of [the HTTP API's limits](../docs/reference/http-api.md#limits), as of 0.5.0.

**Memory.** Requests for the same thing at the same epoch share one answer. A coordinator holds at most 1.5 GiB of
answers. When that runs short, it disconnects clients that are reading too slowly, and a request that finds no room
within 10 s gets 503.

**Connections.** A connection has 10 s to send its first request, and is closed after 30 s in which it reads nothing.
A request may have 64 parameters. There may be 512 connections at once. Beyond that, one makes way for each new one: first those that have shown no
credential, and then viewers', while either have over a quarter of the places. Idle ones go before busy ones, and older before newer.
As many requests with the viewer token may be waiting for their answers, even if their clients have gone. More get 503. Only a quarter of them may be
held back by `wait`, and beyond that it is ignored.

**Long lists.** A list from `/v1/runs` or `/v1/attempts` is long if it has over 1,000 items, or if over 10,000 runs must
be searched to find them. So is a large answer of `/v1/manifest`. Long lists are written one at a time, each for all the clients that are waiting with the same
request, and none is begun while 256 MiB of them are still unsent. A request that has waited 10 s for its turn gets 503.
Short lists never wait.

The newest epoch is read from the server ranks' memory. So is one of which a snapshot was taken while it was the
newest, and for 30 s the last that was shown, if their states are under 512 MiB and they have room. Any other must first be rebuilt from their logs, which can take many times as long.
