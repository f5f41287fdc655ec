# A crowd's handshakes unseated each leader

**How it showed.** 48 ranks and 300 runs shared an overloaded machine. 90 s after a storm of faults the study had not recovered, in two trials of two. Nothing was lost or wrong.

**Found by.** The audit, in its study `crowd`.

**Cause.** The solvers' calls kept every coordinator busy with TLS handshakes, about 480 a second. Ranks queued behind them and hung up, so each leader heard too few, and
was replaced. That machine's OpenSSL prefers P-384, which is 25 times slower than X25519. This is what [the earlier mend](waiting-solvers-swamp-coordinators.md) leaves.

**Fix.** None yet. Solvers could call less often while no leader serves, and the links could ask for X25519.

**Cost.** None.

**Test.** None in the suite: it takes `campaign FOLDER crowd`.
