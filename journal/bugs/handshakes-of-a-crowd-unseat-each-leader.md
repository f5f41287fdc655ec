# A crowd's handshakes unseated each leader

**How it showed.** 48 ranks and 300 runs shared an overloaded machine. 90 s after a storm of faults the study had not recovered, in two trials of two. Nothing was lost or wrong.

**Found by.** The audit, in its study `crowd`.

**Cause.** A listener served its callers in the order of their coming, and each cost it a key exchange: about 480 a second, since that machine's OpenSSL prefers P-384. The solvers asked for more, so the queue
grew until callers hung up. Since [the earlier mend](waiting-solvers-swamp-coordinators.md), solvers wait up to 8 s, and ranks only 2.5. So only solvers were served. The ranks voted each leader out,
and each new leader made everybody call again.

**Fix.** A listener greets every caller at once, which is cheap, and then chooses whose key exchange is next. A node of the study says in its hello that it is one, and goes before every client.
A caller that has hung up costs no exchange. Once the oldest has waited for 250 ms the newest goes first, so that the work is spent on those who will still be there.
And in each turn of the loop the exchanges get only as long as all else took, so a lease or an open link never waits for the queue. Which key exchange is used remains the machine's choice.

That was not enough: 3,000 runs and one kill still gave leader after leader. [The second mend](../crowds.md) replaced the turns, and the newest going first.

**Cost.** Seven of the hello's 39 random bytes are now that mark. Earlier builds of the protocol take them for random still. Under overload, an unlucky solver hangs up and calls again.

**Test.** `RealNetwork.ANodeDoesNotWaitForTheKeyExchangesOfACrowd` and `AnOpenLinkDoesNotWaitForTheKeyExchangesOfACrowd`. `campaign FOLDER crowd` held in two trials of two, and went on 9 and 20 s after the storm.
