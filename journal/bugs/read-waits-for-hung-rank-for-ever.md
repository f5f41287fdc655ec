# A read that only a hung rank could answer waited for ever

**How it showed.** One holder of a shard was down, and the other's disk hung. A request for a map got no answer, and no error.

**Found by.** The developer who [let another copy answer](hung-disk-stops-maps-while-idle.md), and left this as a cost.

**Cause.** A hung rank cannot be told from a slow one, and a read that is merely slow must not fail. So no error was given while an answer was awaited.

**Fix.** After two minutes the read gets 503, which names the rank. If the answer does come later, the gatherer waits twice as long for that rank from then on, so the slow read succeeds when it is asked again.

**Cost.** A read that takes one rank over two minutes is refused once.

**Test.** `Gathering.ReadThatOnlyAHungRankCanAnswerIsRefusedInTheEnd` and `ReadThatIsOnlyVerySlowIsAwaitedWhenItIsAskedAgain`.
