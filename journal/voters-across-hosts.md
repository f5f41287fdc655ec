# Voters across hosts

**The problem.** The voters were the holders of shards, and enough spares to make 2 x `replicas` - 1. So the loss of one host
could stop a study on three, in two ways.

- [The audit](audit.md#two-late-findings-of-030) cut off a host just after another had returned. That one had no shards yet, and so no
  votes. The study waited until the cut ended. At Lockgate's size, the window is as long as a shard takes to copy.
- A host with half of the holders was always needed. Four ranks on three hosts are enough for that, and the documents promised
  otherwise. No test had such hosts.

**The options.** The first and the last were built.

| Option | Outcome |
|---|---|
| Have `fully_replicated` wait for the returned rank's first shard | It ended the audit's hang, and neither wait. It also read false during any move in a study with a spare. Deleted. |
| Let every working rank vote | It does nothing for uneven hosts, and [a needless voter can enlarge the quorum](quorums-of-few.md). |
| Add spares from other hosts, and let holders vote as before | Enough for the host that returns, but not for uneven hosts, which have no spares. |
| **Only `Appoint` names voters, and no host gets half of them** | Kept. |

It needs no new argument for safety: the ledger's model lets any entry name any voters, and knows nothing of holders. A `Place` no longer changes
the voters, so placement no longer asks for signs of life, and the word "arbiter" went.

**What it costs.** Hosts with 4, 1 and 1 ranks have three voters, where they had six. They can now lose any host, but no longer any two ranks.
And three voters that have all just restarted need each other, so such a study resumes only with all three, or with `--replace`. A host that returns
is still needed for the few round trips in which it catches up and is appointed. The status says so meanwhile.

An older ledger's `Appoint` named only some of the voters, so the versions of the files and of the protocol both went up.

**The check.** Some seeds now end by letting a host return or join. At the first moment when the status says that all is well, they
take any host away, sometimes with the leader, and require an acknowledgment within 10 s. The `FullyReplicated` scenarios test the flag
itself. We took its conditions out one at a time, and the first version of those scenarios missed four of five, because simulated copies are made in no time.
They now hold the copies up with a cut. Only the condition that every holder is connected has no test, since the others follow it within a step.

## Wrong guesses

- **That the voters have changed once the new ones have published an entry.** Some seeds lost the leader just then, and its successor
  waited for the old voters. No entry had yet recorded that publication, and a quiet ledger added one only after 250 ms. It now does
  at once, and the status waits for it.
- **That the status need only compare the voters with the choice.** Seeds failed in two ways. A rank was shown as up before it had persisted
  what it had missed, and so before it could be chosen. It now shows as `catching-up`. Or a rank returned while its dismissal was on the way to etcd. The status now waits for that too.
- **That the sign of life before a move served only the voters.** Its round trip had also hidden a defect. A rank that wakes
  from a pause reports its copies as a holder would, until it learns that it has lost them. Without that delay, a shard moved back to a damaged copy on the
  strength of such a report, and `ShardsDoNotMoveBackToLeftoversThatAreDamaged` failed. A move now needs a report that knows the present placement.
- **That choosing the voters once a tick would do.** `SmallMeshSurvivesAnyOneHostOfThree` loses a host just after the study begins to serve, and failed. The leader also chooses whenever
  a rank becomes ready.

## The rules in full

These are the details of [the protocol](../docs/internals/protocol.md#voters-and-quorums), as of 0.5.0.

The **voters** are the ranks that the leader has appointed, with `Constitute`. As a rule it chooses those that hold shards, with two
exceptions ([`voter_chooser.cpp`](../src/coordinator/log/voter_chooser.cpp)):

- To go on without `replicas` - 1 of its voters, a study needs 2 x `replicas` - 1 of them. Ranks without shards make up that number.
  The leader prefers those that answer and persist entries promptly, on the hosts with the fewest voters.
- To go on without any one host, the voters must be on three, and none may have half of the votes. Ranks without shards on other hosts are added until that is so, and
  if they are too few, some ranks of the fullest host do not vote. So a host that returns votes as soon as it has caught up. A third host that has
  only fallen silent keeps one vote for 30 s, so that it can return as another leaves.

A rank that has no entry, but still has its promise to the leader who
founded the study, counts as an old disk and not as an empty one, if there are at least `replicas` voters. The first entry may never have reached it.

Only a drain gives up the second host: until then commits wait for it,
no shard leaves it for the first, and its last rank is not shed. A drain that would leave a shard on one host waits for any rank of another that is up or votes, and such a voter keeps its vote.
If a holder is started on its partner's host, commits wait until that shard has a second host again.
