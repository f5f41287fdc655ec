# A join that was killed came back without its rank

**How it showed.** `quorra server` was killed between two of its writes to the roster. Given again, it started the host
with no rank, and said "is serving".

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** A host with a supervisor in the roster counts as one that has joined, and only gets its own nodes back.

**Fix.** The command first records how many nodes the host is to have, in `HOST.joining`, and clears that when all are
added. Any later start of that host adds what is lacking.

**Cost.** Two more writes for each join.

**Test.** `test_a_join_that_is_killed_gets_its_rank_when_it_is_repeated`.
