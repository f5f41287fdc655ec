# Whose directory it is

> **Superseded in part.** The refusals of the folders above a study, and of hosts that come back, [were withdrawn](guesses.md).

**The problem.** `quorra up` accepted a directory of mode 777 that belonged to another user. The roster there holds the
study file, and the study file holds the command that the launcher runs. So that user could run anything as the
victim. Only the secret's own mode was checked, and new folders took whatever the umask gave them.

**The rule** is the one that OpenSSH applies to `authorized_keys`: every step of the path belongs to the user or to
root, and nobody else can write it. Checking the resolved path is not enough, since a link in a writable folder can be
pointed elsewhere. So the path is followed one step at a time, as the kernel does it. A path that does not exist is not
taken for safe either: in `/tmp` anyone may create it a moment later. It is created first, and then checked again.

These options were weighed, and not built.

| Option | Why not |
|---|---|
| Mend the mode of a directory that others could write | They may have put something there already. |
| Excuse whatever lies under a private folder | That folder's mode may have been wider earlier, and may be again. |
| Trust the group that a directory names, if the user is in it | Any member of `users` could make such a directory. |
| Give every `open` and `mkdir` its own mode | NetCDF, the standard streams and the solvers create files too. One umask for the program covers them all. |
| Let a group's members start servers | Files and processes would have several owners, who cannot signal or replace each other's. |

**Groups.** Project folders on clusters are often writable by a group, so a bare refusal would shut many users out.
Trust has to come from the one who is at risk. It is therefore either `QUORRA_GROUP` in their own environment, or a
file that they own in a directory that they own, which `--group` writes. There is no read-only membership, because
whoever reads the secret can change the roster through the supervisors.

A default access control list overrides the umask, so a new directory drops those that it inherits.

The first rule was too strict in one place, which no test showed. An archive from `git archive`, unpacked by root, has
folders that the group `root` can write, so every benchmark in such a checkout was refused. That group is now trusted
on the way to a study, though still not for the study's own directory.

## A host that comes back

`quorra server` added a rank whenever the host was already serving, and `--ranks 4` added four. A boot script repeats
its options too, so mending the bare command would have left the same trap. We first made the counts totals, with a
new option to add. But scripts that grow a study with `--ranks 1` then silently stopped doing so, and our own audit had four.
So a count still adds to a serving host, and a host that has stopped, as at every boot, only gets its own nodes back.

A fresh machine under a dead host's name started that host's ranks, empty. The protocol bears that as a lost disk, but
nobody had decided to spend one. Comparing `/etc/machine-id` was considered. Cloned images share it, stateless nodes
change it at each boot, and it would miss a disk that failed to mount. So the data decides: if the folder *above* a
rank's directory is missing too, the command stops and names `--replace`. The price is that a host whose `--data-dir`
is emptied at each boot needs that option.

## The smaller rules of hosts

Locks may be local to each machine, since nodes also write heartbeats. A machine that freezes for over 3 s may be taken for dead, and its nodes then stop when they wake.
Each node's log has up to two parts of 64 MiB.

A rank moves only to a host that sees its data. Commands such as `export` only borrow the nodes of stopped hosts. An invitation works while one of the hosts that it lists is running.

A new host also offers a coordinator and an etcd member, which replace any that are silent for half a minute. On a stopped host,
`quorra server` only restarts the old nodes. More ranks help only while there are shards for them: a study begins with 4 to 16 for each rank, or more if it is large.

In a batch job, add `--foreground`. The command then stays, and drains its host when it is signalled. If it is killed first,
another host does that, unless there are only two and they share no directory.

When `quorra drain` returns, you may switch the machine off and delete its nodes' data. A drain may be repeated, and refuses to leave
too few nodes. It cannot move `quorra run` itself. If one of two hosts is gone for good, give the other `replicas` ranks with
`quorra server --ranks N --no-wait`, and then drain the dead one. Or drain only its etcd member, and move its ranks with `quorra server --replace RANK...`.

A rank that runs short of disk gives up pinned epochs. When it reaches its quota, or its small reserve, its shards move to
ranks with room. If there are none, commits wait, `quorra status` names the disks, and the maps can still be read. For that, each rank overwrites a spare file, and etcd moves
up to 200 MB to `/dev/shm`. Where overwriting takes room, as on ZFS, the maps last only as long as the ranks run.
