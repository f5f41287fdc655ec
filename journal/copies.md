# Copies of a study

> **Superseded in part.** The way in which 0.2.0 acted on a suspected copy [proved harmful, and was replaced](guesses.md).

## The problem

The documented backup was to stop the study and copy its directory. The copy then had the secret, and the
addresses at which each node was last seen. Viewing it started nodes on the original's ports. When the original
was started too, the two served as one study: its manifest went back, and runs were acknowledged into the copy and
vanished with the viewer. A job of a deleted study was counted in a new one at the same path, for a like reason: it
read the secret when it attached, and its claim was only a small number.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A new secret at every cold start | It does nothing for a copy made while the study runs. It changes the page's link each time, shuts out jobs that ride out a restart, and cannot reach hosts that were down. |
| Record the directory's path | A backup put back at the same path passes, and a rename or a container's mount fails. |
| Record the change time of `secret` | No copy keeps it, but `chmod -R` or a hard link changes it in the original. |
| Record the inode of the directory | A backup written over the directory keeps it, and ext4 may give the same number again. |
| **A file that records its own inode and birth time, written afresh at each start and stop** | Chosen. |

Writing it afresh is what exposes `cp -a backup/. live`: the old contents land in a newer file. Hard links share
all of that, so the folder's inode is recorded too. A snapshot shares that as well, so at another path it is told from
a renamed directory by the file system's id, and by the original still being there.

One rule follows. Opening a copy yields a random secret, so no command needs a check of its own to be safe, and the
checks that exist only give a better message. All that must differ between two copies is named after a digest of the
secret, the *timeline*: links, etcd's keys, job names and the owner of a data directory.

A copy that holds all its data takes a new secret by itself, since a move to another disk looks the same and must
keep working. One whose data is elsewhere needs `quorra restore`. It cannot know that the original is not running on
another machine, with that data.

## What the rule cannot see

A file system that returns to a snapshot in place keeps every inode. So followers also remember how far they have
seen the ledger, with its hash, and a leader that lacks that point does not serve them. Comparing epochs in each
client would have been less code, but a study that has gone back soon has as many epochs again, of other runs.

A solver that is turned away is told `Behind`. A refusal would be false from a deposed leader, since the run may yet
count. Silence would make it complain to the standbys, who would then depose each other for as long as it waited.

## What failed

- `view` and `export` went on with the directory as they had opened it, before it had its secret, and were refused by
  their own servers.
- A start whose nodes all refused their data directory never gave up; the test ended it after 240 s. etcd's keeper
  showed as up for a moment at each restart, which passed for progress.
- A rank that had missed a restore stopped all commits. I guessed that its higher term was the cause, and made a
  restored study's terms begin above the old ones. The study still hung. The rank refused the leader's entries, hung up
  and called again at once, so it was never taken for down. Now it leaves, and says why. The higher terms stay, because
  a cold start picks the ledger with the highest term.
- A power cut just after a restore left a study whose `identity` was empty, and so shut off a run that had been acknowledged since.
  `cp` syncs nothing. Ranks sync the files that they find, but nothing synced the rest. A new timeline now begins with `syncfs`.
- A study was taken for replaced the instant that `origin` was missing. Renaming it aside for 20 ms made a
  running supervisor leave. An NFS client does that to a file that is open as it is replaced, though this was not tried on NFS.
  A missing `origin` is now looked for five times, over 0.4 s.
- On an overlay of two different file systems, as some containers have, the folder's inode number went from 3 to 23 once its
  study had stopped, so the study counted as a copy. There, a folder that is older than its `origin` is now the same folder.
