# A run's parameters went round the relay, and a replay lacked them

**Found by** a model's test of 0.6.0.

**How it showed.** Python's `run.parameters` hung behind a firewall. From a private copy of the study's files, and in a replay, it said that the servers had stopped. A replay also refused any footprint that gave its centres.

**Cause.** `run.parameters` used the HTTP API, which no relay carries, and which a replay does not have. A replay's folder had the measures that expressions use, but not those that centres are checked against.

**Fix.** The library asks the leader with `GetParameters`, on the kind of link that attaching uses. A replay stores the same text in its folder. One `measures_needed` serves the study and the replay.

**What was not chosen.** A private copy's `definition` may be stale, so the parameters are not worked out from that. To send them with every admission would make all runs wait for a large table to be drawn.

**Cost.** Two messages, in protocol 18.

**Tests.** `test_a_run_gets_its_parameters_through_a_relay_and_from_a_copy`, and `test_a_replay_may_ask_for_its_parameters_and_give_its_footprints_centres`.
