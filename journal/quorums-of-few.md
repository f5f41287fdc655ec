# Quorums of few

**Problem.** The model and the simulation both showed that acknowledged runs could be lost with one
lost disk and an etcd that forgets, which the brief says must be borne. We first wrote these down as
limits and steered the simulation round them. That traded a right answer for an unattended recovery,
which is the wrong way round.

1. **Two voters.** One of two was a quorum, so that either could be replaced. A and B hold the study, B
   goes silent and C takes its place. A's disk and etcd go back, B returns, and C is not heard. That looks
   exactly like a plain restart. Three voters with three replicas had a like story.
2. **A stopped clock.** A leader sleeps through its replacement, etcd goes back to it, and a rank that had
   promised its successor comes back on an old disk and votes for it. Only the lease's clock stood between.

## Options

| Option | Outcome |
|---|---|
| Raise the witness before publishing a change of voters | Not built. Without a shared file system, each host has its own witness, and it goes back with that host's disk. |
| Have a plain `quorra server` take the missing rank's name | Not built. The same story loses the same runs; it only counts as two lost disks on paper. |
| **A quorum is at least `replicas`, and unvouched votes are doubted** | Kept. Publishing and takeover now share one rule, `Electorate::is_decisive`. |

No rule can let one of two go on with a stranger: B, A's old disk and etcd all know nothing of C. So the
price is a wait. A two-rank study whose machine is gone needs `quorra server --replace`, where a plain
`quorra server` used to do; someone had to supply the machine in either case. Three ranks wait if one is down
and another restarts before the first one's shards are rebuilt. Reads need fewer echoes than before, not more.

## Wrong guesses

- **That arbiters were needed only for small meshes.** Three ranks also have two holders while one is slow
  or shunned. Our first arbiters were appointed from the ranks that were up and held nothing, and seed 116439
  (1 of 21,000) then waited for ever: the third rank answered, but was shunned over an earlier one-way cut. Now
  a shunned rank may vote, and holders are arbiters too, so that none loses its vote with its shards.
- **That another voter can do no harm.** It can enlarge the quorum. Arbiters at first kept their seats, and a spare
  took a dead holder's at once. Scenarios (`Arbiters.*`) then hung: when a slow rank that had given up its only copies
  died; when a holder died beside a rank with a hung disk; and when one host took a holder and an arbiter with it.
  Now spares only make up the number, and are chosen by their marks and hosts. Seed 3055 then waited for a spare
  that was appointed 2.4 s after it had last spoken, and lost its power. A new arbiter must now have just been heard.
- **That doubting marks would finish it.** Spin found a takeover that counted a promise from a process that had
  since lost its disk, and been vouched by the old leader, before the second rank promised.
- **That the new leader could notice this later,** and resign on meeting a newer ledger. Spin passed that with one
  election. But its entry of a higher term is by then on a rank, and would win the next takeover. The promises must
  hold at one moment, hence the roll call, at the cost of one round trip.
- **That enlisting was now redundant.** It was with one lost disk (2.9 million states). With two lost in turn, a
  sleeping leader can gather a mark from each rank just after that rank has forgotten. The model had the rule
  for each entry, but the code only for the ledger's head, so the code was made to match.

Asking etcd before a read really is redundant in the model (10.7 million states, two disks lost at once). It stays,
as slack.

## The checks can fail

With the old rules put back, both stories fail as scenarios (`Amnesia.*`), with "never stale". The unsteered
seeds are a weak detector: 3 of 9,600 failed. The model breaks without each new rule.

Two scenarios had asserted the unsafe progress, and now assert the wait and its end:
`CommitsWaitForACopyButReadsDoNot` and `OneVoterOfThreeCannotReplaceTheOtherTwo`.
