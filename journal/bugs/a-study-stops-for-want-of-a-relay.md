# A study stops in silence for want of a relay

**How it shows.** No run counts, and the status says "serving", after any of these:

- One of two gateways loses its link to the servers, and solvers keep calling it.
- `quorra drain` retires the only relay's host, and exits with 0.
- A resume with `--hosts` retires the gateway, whose `quorra boot` then says that it was drained.
- Another program has the relay's port, such as `quorra view` of a restored copy.

**Found by.** A model's test of 0.6.0. 

**Cause.** A relay was cleared of doubt once it had proved that it has the secret, whether or not it then reached the server. And nothing else knew that a study needs one.

**Fix.** A solver doubts each pair of relay and server until that relay has reached that server. A relay names its host when it is asked, so a drain refuses the last one that answers.
A resume retires only hosts whose servers it has moved, and lent ones. `quorra status` and `quorra run` call the leader through the relays, and name them if none gets through.
Servers that are started only to read run no relay.

**Not done.** A call does not go on to the next relay when the first says that the server is dead, or every solver would try every host's relay for each dead rank. The next call does.

**Cost.** `quorra status` takes a second longer if every relay is silent.

**Test.** `Relayed.ARelayThatDoesNotReachAServerIsPassedOverForThatServerAlone`, `RosterTest.AHostWithNoServerStaysWhenTheStudyMovesUnlessItWasLent`, and the tests of drains, resumes and readers in `test_relay.py`.
