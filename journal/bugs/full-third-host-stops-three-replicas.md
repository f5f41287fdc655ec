# With three replicas, a full third host stopped every acknowledgment

**How it showed.** A study had `replicas = 3` on three hosts. One host's disk filled, and no run was acknowledged until it had room, although four other ranks had plenty. With that host switched off, the study went on.

**Found by.** A tester of the core.

**Cause.** Two rules that protect the second host were applied to the third. A shard left a full rank only for a host that had no copy of it. And the commit rule counted a full host as working, so each run needed a copy there.

**Fix.** A shard leaves a full rank whenever its copies will still span two hosts. A host whose ranks are all full does not count as working, unless it is the second.

**Cost.** While that disk is full, the three copies are on two hosts, as they are while a host is down. They spread again when it has room.

**Test.** `ShortDisks.ThreeCopiesLeaveAFullThirdHostAndReturnWhenItHasRoom`.
