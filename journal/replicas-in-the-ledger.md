# `replicas` in the ledger

**The problem.** Each coordinator read `replicas` from its own host's copy of the study file. Three open bugs came of that.
[A stale coordinator kept too few copies](bugs/stale-leader-keeps-too-few-copies.md). So [nobody dared drop the copies of a lowering](bugs/lowering-replicas-keeps-the-extra-copies.md).
And every leader had to [guess at its predecessors' quorums](bugs/raising-replicas-hides-what-was-published.md).

**The options.** Only the last was built; the first two had been.

- *A note in etcd.* It is lost whenever every host restarts.
- *Allow for every smaller figure.* It is safe for quorums, but says nothing of how many copies to keep, and it refused maps that a full disk need not have held up.
- *One figure in the ledger, in force at once.* An entry that lowers it could then be published by the lower quorum alone. The model loses an entry that way
  (`WITHOUT_QUORUM_OF_FORMER_REPLICAS`).
- *Two figures.* The definition says what is wanted, and placement and commits go by that. Each voter set has its own, and quorums go by that. The second follows the first
  through the ordinary change of voters, with its joint quorum and its check for signs of life.

That check replaced two special rules: the smaller quorum that did until a raise was reached, and the wait of new copies for the larger one. The default, two copies once there
is a second rank, is now worked out from the ledger's members, so no coordinator restarts for it.

**The cost.** A lowering needs the quorum of the higher figure. With three replicas on three ranks and one gone, an edit used to be enough to go on. Now that rank must be
replaced first.

**Stored studies.** A ledger of 0.4.0 has no figure, and the first leader's own file may be stale. So its voters are judged by the fewest holders of any shard, which is the same
for every leader. That is the old figure of a raise that was never reached, and the higher one of a lowering, since 0.4.0 kept the copies. The leader records no fewer. It cannot tell a
lowering from a missed raise, so only a person's start of the file drops those copies.

**What the model found.** We expected the high-water mark to expose any disks from before a raise, once the raise waits for the mark. With two elections Spin showed otherwise: the mark is a
length, and a deposed leader's unpublished entries can make an old ledger as long. A mark with a hash would tell, but it would also bar for ever a host whose own short history has been
superseded. It was a stated limit until the mark [gained a term](bugs/a-deposed-leaders-entries-reach-the-mark.md).

**What the simulation found.** The first rule for the surplus only dropped holders. If the one holder on a second host was being drained, that left two on one host, the move was refused, and the
drain never ended: 6 of 4,000 seeds with crowded hosts and edits. One of them now makes way for a rank elsewhere. A first scenario for damaged copies also passed with the rereading taken out. It catches
that with 48 shards in place of 4, and is now among the planted bugs.

At first the seeds lowered the figure only while fewer disks were harmed than the new one bears. Without that courtesy, one seed in 14,500 with edits lost a run: a host was destroyed, the
figure went from 2 to 1, and a commit counted what that host had last reported. One replica promises nothing of a lost disk, but that disk was lost while there were two. So a report
now counts only if its rank has the entry that changed the figure.
