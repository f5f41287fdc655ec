# A rank that returned just after its stand-in had called never voted again

**How it showed.** A rank was cut off and replaced. Its stand-in called the leader and died, and the old process came back before etcd had taken the stand-in's
`Register`. It was shown as up, but its votes did not count until the leader changed, so the study could lose no other voter.

**Found by.** A developer, reading.

**Cause.** The leader saw that the appended ledger already named the old process, and so did not register it again. The other `Register` then took its place.

**Fix.** A process is also registered if an earlier `Register` of that name has yet to be appended.

**Cost.** None.

**Test.** `Hosts.RankThatReturnsAsItsStandInIsRegisteredGetsItsVoteBack`.
