# A ledger with large entries could be written, but not read

**How it showed.** A launcher posted very many fences with long reasons, and then the leader changed. No new leader could read the ledger
from etcd before its request timed out, so each resigned.

**Found by.** The independent review of 0.3.0, in its review of the protocol.

**Cause.** The ledger is read a thousand keys at a time, and a key may hold 600 kB.

**Fix.** An excerpt of over 8 kB is kept under a key of its own, and is read by itself. No read has more than 8 MB, whatever was written.
Asking for less after a timeout would not have done: the first, large request also costs the leader its lease.

**Cost.** A new kind of key in etcd, and one more request at a takeover for each large excerpt that the standby has not read.

**Test.** `test_a_new_leader_can_read_whatever_the_last_one_wrote`, and the scenario `Leadership.LargeEntriesAreKeptOutOfThePagesAndAreReadAllTheSame`.
