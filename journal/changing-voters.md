# Changing the voters only after a sign of life

> **Superseded in part.** New voters are now [nominated first](nominating-voters.md).

**The problem.** Two seeds failed at ace7833. In 730021672, with three replicas, a holder was
cut off and the leader gave its place to a spare that had been destroyed 1.4 s before. A rank counts as quiet only
after 1.5 s. The holder came back, and five ranks were up, but the `Place` had made the dead spare one of three
voters, and nothing after it could be published. The study waited for `--replace`.

`Appoint` already had a rule against this, that a new arbiter must have been heard within 100 ms. `Place` had none.
Looking for the rest of the class showed that adding a voter is not the only way to come to depend on a dead rank.
Dismissing an arbiter that is down does it too, if a holder has just gone silent: two of three becomes two of two.
A scenario written from that reasoning failed on the old code.

**The options.** Only the last was built.

- *Give `Place` the 100 ms rule.* It misses the dismissal. It also misses a spare that is alive at the `Place`, and
  dies during the long wait for the missing holder.
- *Let publication skip voters that were decided but never published.* That would undo the mistake afterwards. But it
  changes the argument for safety, and a rank that died a moment later would be needed all the same.
- *Require that a decisive set was heard within 100 ms.* Ranks report every 500 ms, each at its own phase, so a
  large, busy study might never have a majority inside one window.
- *Ask, and count those that are heard afterwards.* One rule for both operations, in `VoterCheck`. It costs a round
  trip before each change of voters, and replaced the 100 ms rule. The voters also stay as they are while too few are
  left to publish, since a change then gains nothing.

A rank that dies between its answer and the publication is still needed, if the voters have no slack. That is
the same as dying just after, and is the limit that [protocol.md](../docs/internals/protocol.md) states.

## A pause passed for a sign of life

A leader that has been paused forgives the ranks' silence. It did so by moving on the time at which each was last heard,
which is also what `VoterCheck` read. No seed had shown it, since the pause must be over a second from the last tick, and
under a second from the question. A scenario with a pause of 980 ms did, at two of three phases of the tick: an arbiter
was dismissed in favour of a holder that had no power.

Keeping the two times apart mends that case. But a report can also wait in the socket through a pause, and be read after the
question. So the report must now echo a directive that was sent after the question was first put. The question is still
repeated each second, but the echo may be of any repetition, so that a round trip of over a second does not bar every change.

## Left as it is: one replica, and a new holder that is lost at once

With one replica, we destroyed a shard's new holder just as its `Place` reached etcd. The old holder still had all the data,
but the study stopped. Under the same leader it went on once the lost rank was started empty. After a change of leader it did not.

The new leader cannot tell this from a study in which the `Place` was published, the new holder alone acknowledged
more runs, and etcd forgot them. To go on would risk those runs. A mend needs a way to take back an appended entry, which is the option
that was turned down above. One replica tolerates no lost disk, so the limit is now stated in the protocol instead.

Seed 850004769 of d2a03d0 meets the same limit with two replicas. It damages all five disks, and empties both holders that an
unpublished `Place` names. The checker excuses no stop for an unpublished entry, so that seed fails. We did not widen the excuse.

Since new voters take over only once their nomination is published, that no longer holds. We destroyed all the new holders between 0 and 200 ms after the `Place` reached etcd, with one
replica and with two, under the same leader, a new one, and after a power cut, and then started them empty. Up to 10 ms, the old holders always served again.
`Voters.OldHoldersServeIfEveryNewOneIsLostJustAsItsMoveReachesEtcd` keeps that so. Later, the move was complete: the study reported the shards as lost, or waited for the new voters.
It must wait, even if an old holder has not yet deleted its files, because those voters could by then have acknowledged runs alone.

## The other seed was the test's fault

In 730014722 the simulation's last fault, which must be borne within 10 s, killed one rank of three. Another was
still inside a disk job that had begun in a slow spell. The faults ended at 20.0 s, the last one struck at 24.7 s, and
the disk answered at 34.9 s. `await_rest` had returned because all disks agreed, having been given nothing new.
It now also waits for such jobs. With that change alone, on the unchanged system, the seed passed.

Appending an entry and waiting for every rank to mark it would have worked too. It was not chosen, because a fresh entry
could hide a rank that tidies up only when prodded.

Fresh seeds then found a second hole in `await_rest`. It passed over ranks that were not running, so it returned
during the second in which a rank that had found damage was waiting to restart. The last fault struck before that rank
was enlisted again. `await_rest` now waits for the restart as well.

One more failure was the checker's. Two of three disks were lost just after the founding had been published, and the study
rightly stopped. No client had read that entry and no later one recorded it, so the checker took it for unpublished. It now
also overhears what leaders tell the ranks. These two were the only failures in 110,000 fresh seeds.
