# A study that outlives its launcher's host

**The problem.** The servers outlived the loss of any one of three hosts, but the launcher belonged to `quorra run`. When that command's host was killed, the other two went on serving,
no run counted in the 64 s that we watched, and the status gave no reason. A person had to give the command on another host.

## Who decides that the launcher has gone

These were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| The supervisors, by their gossip | The roster has no agreement, so both sides of a cut could choose a launcher. A launcher that is paused beside a live supervisor would go unnoticed. |
| A key with a lease in etcd | etcd may lose its data here, and a lease alone does not stop a paused holder that wakes. |
| A new operation in the ledger | It would change the stored format and the model, and every renewal would either be an entry or need the leader's memory anyway. |
| A lease that is exclusive by the clocks | A new leader would have to wait out a whole lease before any launcher went on, after every failover. |
| **Terms, which the leader grants and checks** | Chosen. |

Each holder gets a *term* that is greater than any before. The term was already part of the owner of each claim, so the ledger records it with no new format.
The leader refuses the claims and renewals of earlier terms. A new leader learns the latest term from the ledger's attempts, or from the holder's next renewal.
The 10 s after which a lease lapses decide only when another host may ask. The leader counts them in ticks of its own loop, so a whole batch job that is suspended and resumed loses no lease.

A silent holder is not always at fault. When only the leader's HTTP port was shut, the launcher's complaints used to replace that leader. With a lease of 10 s, the test of that waited in vain for another leader.
So a holder whose host still answers the other supervisors, and has not seen the command end, is given 60 s.

## What a launcher that wakes can still do

- **Claims** are refused.
- **Claims that it already has.** It asks the leader again before it starts jobs, if its last renewal is over 5 s old. A pause between that check and the start can still start one batch.
  The successor has fenced those attempts, so their solvers are turned away. For that reason a launcher no longer starts the unstarted claims of an earlier term: two solvers would share a work directory.
- **The maps and the report.** The holder confirms its term with the leader between writing each file and renaming it. A pause between that answer and the rename is not covered.
  It would put back whole, true maps of the runs that had counted by then.
- **Jobs.** It ends the solvers on its own machine. It leaves Slurm's, which its successor has adopted.

Our first version let two launchers share a term. A host came back from a cut, and its launcher was refused and ended. Its command had yet to hear of that, and started another,
which read the successor's term from a roster that had just been updated. For a second it fenced the successor's runs. A test under load showed it. A launcher now runs only if its parent process is the lease's holder.

The same test later found the returning command writing its own host back into the roster, because the successor's host had arrived there a moment before its term. That made the successor's launcher restart, and lose its runs.
A command now asks the leader before it does so.

A paused launcher keeps its lock in a shared directory. The successor deletes the lock's file, which the old holder already took as a reason to stop.

## Stopping

`quorra run` leaves a *commission* in the roster: its environment, and how it reaches the other hosts. Stand-ins begin only while that is there. A stop withdraws it, and so does any start of a stopped study,
so `quorra up` never brings a launcher back.

Our first version lost a race with a second Ctrl-C, which ends the command at once. The test sent two signals a few milliseconds apart, and another host took the death for a lost host and went on launching.
The second signal is now held back until the other hosts have been told.

We considered treating `kill -9` of the command as a stop, if its host lived on. But a login node's watchdog and the kernel's killer of large processes send the same signal, and those are losses.
A user's own `quorra run` takes the lease from a stand-in at any time, so the same command still resumes a study however it was stopped. The host where the command was killed never stands in for it, so a study on one host behaves as before.

## Trials under load

Three hosts ran 100,000 cells, six runs at a time, on three cores of a busy machine. Each host had its own namespaces, once with a shared directory and once with separate ones.
Each trial ended with a check that every acknowledged run was in the maps once, and that sampled maxima were right.

| Fault | The longest time without an acknowledgment |
|---|---|
| The launcher's host is switched off | 18 and 22 s. It was 14 s in a trial on loopback. |
| Each host is shut down and booted in turn | 15 s for the launcher's host, and up to 7 s for another |
| All hosts reboot at once, twice | 21 to 29 s, including the boot lines |
| Clocks jump an hour either way, on one host, on two, or on all | Up to 1.6 s. Nodes were then killed, and the study was stopped and resumed an hour earlier. |

The clocks were shifted by a preloaded library, so files' times and etcd's clock stayed true.

The trials changed three things. A shutdown's SIGTERM stopped the whole study, as Ctrl-C does. After a reboot of all hosts, the boot line of the first started nothing, because its `quorra run` had ended,
and the other two could not serve without its rank. And a new leader began to count the silence only when it was first asked, which could be 10 s late.

## What it does not cover

- Slurm ends a job whose batch node fails, even with `--no-kill`, so servers that all belong to one allocation go with it.
- A shutdown is told from a user's SIGTERM by its sender, which is process 1. If a terminal's hang-up reaches `quorra run` first, the study stops as at Ctrl-C.
