# A drain down to one rank deleted the only sound copy

**How it showed.** One of two ranks had damage that it had not found yet. The other was drained, and retired. Half of
the shards could never be read again.

**Found by.** A tester, reading, and then a test.

**Cause.** Every other move makes a new copy, which is checked as it arrives. This one only drops a holder, and took the
other's word for its files.

**Fix.** Before a move that only drops copies, the holders that stay reread theirs. What is damaged is first repaired
from the one that leaves.

**Cost.** Such a drain reads the remaining rank's files once. If the other rank is dead, commits wait for that too.
`Copy` and `Holding` have one more member each.

**Test.** `KeptValues.ADrainDownToOneCopyLeavesASoundOne`.
