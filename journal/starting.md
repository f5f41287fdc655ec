# Starting a study

## The problem

A command decided whether a study was up from one fact: that a process on this machine held a lock in `locks/`.
[The audit](audit.md#mistakes-and-strangers) found three ways in which that misleads, and four other holes in a start.

| What was done | Cause | Mend |
|---|---|---|
| `up` or `export` on another login node | No lock had a local holder, so the command took the study for one that it had started, and stopped it on failing. | A study is up if a lock is held or a host answers, anywhere. A command whose own host is running where it cannot see the processes refuses. |
| `locks/` deleted | The holders had locks on deleted files, so every lock looked free. | Each node, and `quorra run`, takes its lock again. A node that finds another holder stops. A command waits for a supervisor that answers but has no lock. |
| A running study moved, and started at once | The locks moved too, and the old nodes serve until they notice the move. `up` saw a serving study and returned, and then they stopped. | A node whose command line names another directory is stopped first. |
| A copy with `nodes/` as a link | The copy counted as holding its own data. | A copy with links that lead out of it is refused. Data behind a link is marked with its timeline, as under `--data-dir`. |
| Data deleted, or ranks swapped | Any change in what the study waited for counted as progress, and a node that keeps restarting alternates between reasons. | Only a reason that has not been seen before is progress. |
| An old invitation | Nothing asked whether the study was still there. | A new directory is made only once a host has answered. |

## Choices

These were chosen from reading the code. The alternatives were not built.

**The moved study** failed one time in four, when `up` finished before the old supervisor's next look at its
directory, which comes every 100 ms. Freezing that supervisor holds the race open, and the test that does so
failed on the old code for both `up` and `server`.

**Locks are taken again, after half a second.** Nodes could have stopped instead, but then a cleaner of scratch
would end a study that nobody is watching. Taking a lock again at once would put files back under an `rm -r` of the
whole study. Meanwhile [a missing file says nothing of its holder](flaky-tests.md#a-deleted-lock-is-not-a-released-one).

**Links are refused, not followed and copied.** The data may be large, and the original may be writing it.

**An invitation is tried from a temporary directory.** Otherwise the refused invitation's secret would stay in
`--dir`, and the next, good invitation would be refused as another study's.

**A failed start on a new host is undone only if none of its servers has run.** It used to leave the host in the
roster, and its supervisor running. A rank that has run may hold shards or a vote, so only `quorra drain` can retire it safely.

## Whose the servers are

The roster's mode names the command that started the servers, and the latest version wins on every host. A command that ends first asks the other hosts, and stops
the servers only if that mode is still its own. If it took them from another host's command and never got as far as launching, it gives them back.

A reader's mode has the next version, and not the time. Otherwise a host that had missed a start, and was cut off, would take the study from its `quorra run` with an export.
The price is that a reader on a host that has missed a whole start and stop cannot call the others up with `quorra boot`. `quorra up` still can.

## How long a start takes

`quorra up` of a tiny study took 2.6 s, nearly all of it asleep, and `quorra run` of 20 trivial runs took 3.5 s. We lined up the nodes' logs, and traced the command. No timeout that decides a failure was changed.

| Wait | How long | Mend |
|---|---|---|
| The standby registered in etcd just after the new leader had read the list, and the leader read it again only 2 s later. The command waits to see every node. | 1.9 s in the trace that found it | In its first seconds, a leader reads the list every 40 ms until it has all the coordinators. |
| A sole member of etcd waits out an election timeout when it restarts. | 0.6 to 1.0 s with a timeout of 500 ms; 0.45 to 0.63 s with 250; 0.36 to 0.53 s with 100 | 100 ms. It has nobody to lose an election to, and its idle cost stayed under 3 ms a second, because its timers have 50 ms of slack. |
| Ranks had backed off to calling every 200 ms by the time of the election. | 0.15 to 0.3 s, now about 0.04 s | They call every 30 ms in their first second. |
| The final report sampled the maps in 64 requests, one after another. | 0.45 s | A small mesh takes one request. |
| Each of a command's nine clients derived the study's certificate, and called the standby before the leader. | `run` went from about 2.0 s to 1.7 s | A process remembers both. |

A coordinator also lingers for 25 ms, and not 100, when the whole study is stopping.
These are the medians of three alternate trials, on three cores of a machine with a load of over 100, and with the directory in memory.

| | Before | After |
|---|---|---|
| `up`, of a new study | 2.69 s | 0.65 s |
| `up`, of a stopped one | 1.33 s | 0.68 s |
| `down` | 0.22 s | 0.14 s |
| `run` | 3.45 s | 1.63 s |

On that machine's overloaded disk, one trial gave 1.2 s for `up`, 0.5 s for `down` and 2.8 s for `run`. A start makes about 80 syncs in turn. What is left of `run` is mostly processor time:
about 3 s in all, of which a sixth is OpenSSL's and a tenth the dynamic loader's.

## What is left

- An old invitation given for a directory that has already joined is not tried. The host waits for the others, as after a reboot.
