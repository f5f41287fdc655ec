# Four waits that were never explained

We read their records again after mending [the stall after a restart](restart-of-some-ranks-stalls-a-saturated-study.md). None was reproduced, and no run was lost in any that had been acknowledged. What follows are leads only.

| Found by | What was seen | Lead |
|---|---|---|
| [The trial of 480 ranks](../ten-times.md) | One solver machine went from 7,000 connections to 22,000, and lost 12 attempts. | Handoffs make senders connect to keepers that they did not use before. It needs many machines to try. |
| [An audit](../audit.md) | Two attempts stayed open for 100 s while the leader's host was cut off. | The record is gone. The leader stops the attempts' clocks during an outage, which could look like this. |
| Several audits, on overloaded machines | Nothing was acknowledged for 40 to 60 s. | It resembles the stall: with one of eight saturated ranks killed, a run waited 48 s. The audits have not been repeated since the mend. |
| [Lockgate with an error](../lockgate-with-error.md) | One wait of 7 s while a returned rank loaded four shards, and others of 3.8 s with no fault. | A move during a proposal makes the new primary ask for the runs again, with no shard late. The others fit [a wait for checkpoints](commits-wait-for-queued-checkpoints.md). |
