# A guess may refuse, but never act

## The problem

0.2.0 [told a copy from its original](copies.md) by inode numbers. If the numbers were wrong, any command gave the directory a new
secret and started its servers. We had reasoned that a move to another disk looks the same as a copy, and must keep working.

A second mount looks the same too. A review opened a running study through sshfs, which shows neither its inode numbers nor its locks.
The reader started second servers on the live data, and acknowledged runs were lost in 9 trials of 9. 0.1.0 had lost none. The same review found 16
more ordinary acts that spoiled a study or were refused. Most of our tests ran as root, on one local disk, and had seen none of them.

PostgreSQL, etcd and Kafka infer nothing from inodes. They compare stored ids, and begin a new history only when told to.

## What we do now

| Before | Now |
|---|---|
| Opening a copy yielded a random secret, and starting it stored one. | Only `quorra restore` changes a secret. The guess only refuses, and `QUORRA_ORIGINAL` overrules it. |
| Every node made the guess again, up to ten times a second, and every supervisor rewrote `origin`. Cached attributes then stopped healthy ranks. | Commands make it once, and so does a solver that has no claim. Nodes never do. |
| `restore` saw ranks' folders in `nodes/`, and took them for the data. Stale ones dropped a run. | It uses them only with `--gathered`. |
| A host with an old or empty disk was refused, and the refusal's advice forked it off. | It starts. The protocol already makes such ranks catch up before they vote. |
| Every folder above a study had to be closed to others. | They earn one warning. |
| A job's claim was a small number, with the timeline beside it in a variable that could be left out. | The claim is that number under a key from the secret. |

Start-up had grown checks in three commands, in different orders. It now observes once, on a roster that is kept in memory so that a copy is not
written to. [`decide`](../src/cli/start/decision.h) does no I/O, and its eleven unit tests take under a millisecond.

## Choices

The alternatives were weighed on paper, unless a result is given.

**Nodes compare the folder too.** The plan was that they compare only the secret. We tried that. A backup was put in the place of a running study, and has the
same secret. The old coordinator raised the backup's high-water mark to 40, where its ranks had reached 9, and the restored study never served. So a node also stops
when another folder is at its path. That compares one mount with itself, while an open lock file keeps the number from changing. Solvers, which keep no file open,
compare only the secret.

**The boot line is a new command.** `quorra server --ranks 2` on a serving host is either a cron job's repetition or a wish for two more ranks, and nothing can tell
which. Making the counts totals had [already failed](directories.md#a-host-that-comes-back). The same goes for `server` after `down`. So `server` still does as it is told, and
`quorra boot` does only what the roster wants.

**A command passes on only what it has changed.** `down` on a host that was cut off left an order in that host's roster, which the next `status` spread. We could have
withdrawn the order, or refused to stop unless every host answers. But then one dead machine would keep a study from being stopped. A machine that refuses the connection counts as stopped,
and only silence makes `down` fail.

**Restored hosts still need an invitation.** If each derived the new secret from the backup, no file would have to be carried. But two restores of one backup would then be
one study, and a leaked secret would give away its successor.

**A claim has 30 bits,** so that it fits the C options as they are, and needs no room in the ledger. A stranger gains nothing by guessing it, since a solver needs the secret too.
Launchers that were written for 0.2 keep working.

**A corrected mesh is read again** by the coordinator when it is asked for. Refusing the correction while the study runs would have been less code, but a wrong `[mesh]` is usually
found by the first run's refusal, and a test already corrected one that way. Restarting the coordinators would have left a moment with the old one.

**An empty host is refused only if no other host has ranks,** or there is one replica. Asking the leader what it needs would be exact, but after a power cut there is none. Where this rule lets too much in, the
study waits and names what it lacks.

## What we got wrong on the way

- A missing `origin` still counted as a copy. Now that this refuses, a cleaner of scratch left a running study that could not be stopped. It now counts as unknown: such a
  study is started when its owner says so, but never just to be read.
- We kept the check of the entries inside the directory. The first run of the tests as an ordinary user, with a umask of 002, was refused for a folder that the guide tells people to make. Entries are
  now checked only if others can enter the directory.
- A backup that was written over its study once failed to serve. Its standby had not yet written a high-water mark, so the later one stayed beside it. `quorra down` now writes one for each.
- A rank wrote its list of coordinators into a directory that had been moved away, and so made it again.
- **We expected less code, and have more.** The guesses and the walk up the path went. But the boot command, restoring under other names, waiting in `down`, tokens, the table of entries and the types between observing and
  deciding are all new.

## Three rules that had no test

| Rule | Without it | Outcome |
|---|---|---|
| A restored study's terms begin higher. | At a cold start with one rank of the old timeline, no rank said what was wrong in 120 s. | Kept, and tested. The test then failed now and again with the rule too: a leader that had read the old rank's ledger first could not exchange it for the restored one. Now it can, and the test forces that order. |
| The leader ignores a solver that has seen more than it has. | The run counted in a study that had been rolled back, and its solver was never told. | Kept, and tested. |
| `CopyTimer` remembers how far a download had come. | We deleted it. `CopyingThatHangsIsNoticedThoughTheLeaderKeepsChanging`, which had passed without it in 0.2.0, then failed: a hung rank was not called slow in time. | Kept, and now tested. |

## A vacant path

`rm -rf D` and a lost disk leave the same empty path, so only a record elsewhere can tell them apart. These were chosen from reading the code.

| Option | Verdict |
|---|---|
| Refuse every second study at a path, without a flag | Starting afresh is the commonest thing that a newcomer does. |
| Keep the record beside the study file | That folder may be read-only, or under version control, and a host that joins has none. |
| Call the other hosts, and go on if none answers | After a blackout none does. |
| A note in the home, of the mount point and of the other hosts until the study is stopped | Chosen. It refuses only where the study is known to exist still. |

A study that was stopped, and whose only trace on this host has gone, cannot be told from one that was deleted on purpose. Nor can any, if the home went with it.

## What is left

- None of this has been tried on NFS, Lustre or GPFS.
- A colleague cannot read the ranks' files, and so is always warned that a stopped study's `maps.nc` may be stale.
- Two restores of one backup have the same terms, so a rank that is carried by hand from one to the other is not outranked.
- A study can still be [founded twice](../docs/reference/guarantees.md#lost-disks) if its first host fails as it begins. That host cannot learn otherwise while it is cut off.
