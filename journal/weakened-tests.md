# Tests that had been weakened

**Problem.** A review of the history found four commits in which a test had given way to the code. Each
check is now at least as strict as it was, and a planted bug or a doctored record shows that it can fail.

## When a simulated study may stop

Once `replicas` disks counted as lost, any hang was accepted if the leader named any rank's directory. One
commit had also kept a destroyed rank among the lost disks while only etcd called it a voter. That commit is
reverted, and the disks must now show what is missing. We sorted the 123 stops that 16,000 seeds had been excused:

| What was missing | Stops | Now |
|---|---|---|
| A shard at the published epoch, or `replicas` of the published voters | 116 | excused |
| A shard at an epoch that was decided but not yet published | 6 | excused |
| Nothing, it seemed (seed 6650) | 1 | excused, after a correction below |
| Only a voter of an entry that was never published | 0 | a failure |

- **Wrong guess: that only the published epoch need count.** In the six, etcd held a `Commit` and every copy of
  its record was lost before it was published. A new leader would find the same disks and the same etcd if the epoch
  had been acknowledged and the disks had then gone back, so it must stop. The leader that made the entry does know
  better, but using that would need a way to take back a decided entry. We did not build one.
- **Wrong guess: that the synced bytes are the ones to look at.** In seed 6650 a drained rank had rightly deleted
  its copy before the new holder was destroyed. The deletion was not synced, so the copy seemed to be there. This
  check now looks at the files that a restart would find. The missing sync was a small defect too: it risked no answer,
  but nothing runs in a retired rank's directory to delete what a power cut brings back. A rank now syncs its deletions before it retires.
- **Wrong guess: that any `replicas` blank voters are too many.** Two of five cannot have been all who marked an
  entry, and the study does go on without them. The blank voters must now be a quorum. No seed had needed more.

With the new rule, 32,399 of the first 32,400 seeds pass. Seed 31519 fails with the old rule too, and no disk is lost
in it. Two of its solvers each happen to compute for over 100 s, and take turns at one staging slot, so the study
is still at work when its 240 s are up. The limit stays, and so does the workload. But the time in which a live
unbuffered solver computes in the only slot no longer counts, since the servers can do nothing then. Seeds that are short of
descriptors, which came later, make runs take turns too, and have the same allowance while a solver waits to be admitted.
Scenarios show that servers which hang behind such a solver are still caught, and that no other computing is left out.

That rule nearly hid a livelock. When every attempt was thrown away just before its last step, the clock ran only between
attempts, and the 240 s took 34,548 s to pass. A solver's time now counts after all if its attempt is lost, which ends
the same scenario within 360 s. The allowance for descriptors is seldom needed: 8,000 seeds passed without it.

A refusal for the mesh was excused by any attempt on another mesh, even one that had been fenced long before, and even if
the refused attempt had been admitted. Neither is excused now. 10,000 fresh seeds passed with both stricter rules.

## A late duplicate

A solver that started after its run was counted could be refused for any reason. It must now be told that the
run is in the manifest, and since which epoch, whether or not it had been admitted. No seed objected.

## One planted bug for two rules

The doubt about unvouched ranks was planted in `Electorate`, which removes it from both the takeover and the
sequencer. That bug stays, and each half is now also planted alone.

**Wrong guess: that each half would show a stale answer.** The sequencer's does. Without the takeover's, the leader
adopts the old ledger, the sequencer will not publish it, and the study never recovers. Two `Amnesia` scenarios fail so.

Asking etcd before a read is [redundant](quorums-of-few.md) for the answers, so no checker of answers can miss it. A
scenario cuts the leader off from etcd for less than its lease, and requires that it show nothing meanwhile.

## Earlier voters in the model

The two rules about earlier voters were shown to be needed only with one replica. They now use two replicas,
with two founders and two spares. A bound had to be chosen under which the whole model can also be searched:

| Changes of voters | With both rules | Without their marks | Without asking them in a takeover |
|---|---|---|---|
| Two | over 2 GB at 16 million states | breaks, 3 s | breaks, 41 s |
| **One** | holds, 4.8 million states, 15 s | breaks, 2 s | breaks, 10 s |

## Steady buffers

The old test, put back word for word, fails: it marked one byte, and so wanted the very same address again. The pool
now cuts a small buffer from any warm pages, which serves as well. The new test marks every byte and wants no fresh
page. It also takes the steady buffer while the odd one is in use, since afterwards the odd one's pages would hide a loss.


## A second review

Someone who had written none of them read every change to an existing fault test since 94442fe. Three had lost something, and have it back.

| Change | Verdict |
|---|---|
| The last fault allows four hedges while another rank waits on a black link | Stricter in the first 3 s, in which it used to set no such limit. But **looser** after them, where it would have excused a rank that never dialled again. The allowance now ends after 3 s, as it did. |
| The viewer reads kept values five runs at a time | Right for reads that must end within 500 ms, and it begins in the middle of archives too. But **no read crossed more than five segments.** Reads during the faults, which have no time limit, now go from a random run to the last. |
| `RunsAreAcknowledgedBetweenTheMoves…` counts entries, and no longer allows 6 s | The old limit was wrong: it measured the simulated stalls. The slowest of 200 variations takes 6.2 s with those and 1.4 s without. The count catches moves that take no turns in 16 of 16. But **nothing limited the time.** A second pass without stalls now allows 2 s. |
| Seeds draw a reserve and uneven hosts, and may end by losing a host | As strict. The new draws come last, so each seed keeps the rest of its shape, and half still fill their disks to the end. |
| Uneven hosts with three replicas need not spread their backups evenly | As strict. Hosts of several ranks always had that exemption, for the same reason, and copies must still span the hosts. |
| `Arbiters` became `ChoiceOfVoters`; the ledger's tests appoint their voters | As strict: the same faults and limits. One scenario moved to `FullyReplicated`, and gained a check. |
| Three disk scenarios set a capacity and a reserve, in place of a budget | As strict: the same room, runs and bounds. |
| The full disk's study is paused while it is checked | As strict. It is resumed before the disk is filled, and all that it must then do is unchanged. |
| The stranger waits for a port that is in use | As strict. The test still begins only when he has every port, and that wait has a limit. |
| The handoff plan's tests pass a limit; the unsynced handoff is planted by a longer text | As strict. One check was added, and the same sync is removed. |

The longer reads changed the seeds' histories, and `--keep-values --seed 1687` then failed. The test had chosen, as the host that returns, a spare that had been destroyed
a moment before and that the status still called up. It now waits until such a rank is missed. Nothing changes for a seed without one.

## The tests that 0.4.0 changed

A second reader went through each older test of the servers that lost or changed a line.

| Change | Verdict |
|---|---|
| Five tests and the simulation's last fault no longer expect one of two hosts to go on, or were given a third host or only one | Changed only for the accepted cost that two hosts need both. `Hosts.OneOfTwoShowsNothingOnceItMayHaveBeenReplaced` has the other side. |
| The commit rule refuses when the second host is down | Stricter. |
| The ledger's model drops a promise that was made again to a later leader | As strict. The confirmation round shows that each promise held when it began. Without that rule the model still fails, and with no hosts its quorums are the old ones. |
| Seeds strike whole hosts, and three planted bugs have new anchors | Stricter: copies must span hosts, and only a reckless seed may stop. The same rules are removed. |
| The tests of plain links and of lent pages are deleted | Those mechanisms are gone. |
| A late rank's unread bytes are compared, and no longer searched for values | **Looser:** what the kernel has copied cannot change. The rank is now woken, and the maps must have both runs' values. |
| The stranger's loot is not searched for etcd's keys, which are no longer written | **Looser.** It is now searched for any private key. |
| An archive is viewed on a real second machine | **Looser:** it had ceased to compare the maps, and to delete the roster's `study`. It does both again. |
| A host that was stopped gets its own nodes back | Unchanged, but **looser,** since its signal now drains the host. It is also killed outright, and must then return under its old names. |
| Another host's supervisor has 10 s to exit after `quorra down` | The old check was wrong, and failed now and then: no command can see another machine's process end. Every other node must be gone at once, and the supervisor touches no file by then. |
| etcd's tests call the gates, and its port cannot be taken while it restarts | As strict. They add a certificate of the wrong purpose, and a wrong name. |
| Viewers and the recorder read with the viewer token, and write over HTTPS | As strict. The same requests are made, and one test has the secret over both. |
| Tests of a lost or damaged identity also remove its spare, and two of restores remove a stamp | As strict. Each still reaches the refusal that it is named for, and other tests have the new remedies. |
| The high-water mark is read from its first line, and two fixtures have moved | As strict. |
| The handshake that crashed etcd found no peer port, and so struck nothing there | **Looser.** It now strikes all three of the member manager's ports. |
| The bit that flips in a known value no longer finds that value on the network | Kept, since it strikes again if a link is ever plain. `test_values_that_were_damaged_on_the_network_are_sent_again` must strike. |

Another reader, who wrote none of them, took the last changes.

| Change | Verdict |
|---|---|
| The faults of short disks lose their excuses for late shards, their restart of the ranks, and the acknowledgment that could stand for naming the disks | Stricter. |
| Half of the simulation's full disks are quotas, and the checker bounds the file `room` apart | As strict, with the same draws. That file is an accepted cost, and the bound on the others is unchanged. |
| `wait_until_healthy` accepts the weakness "etcd has no majority" (`has_every_copy`) | As strict for copies and voters, since no weakness is named until those are complete. **Slightly looser** than the status: that weakness hides those of coordinators and ranks on too few hosts. The audits' three rigs, which test the loss of hosts, still require `fully_replicated`. It has since been taken back. |
| Three planted bugs of handoffs have new anchors | As strict, by reading: the same sync, condition and order are broken. |
| `LeaderKeepsItsPost…WhileMostVotersHearIt` has five ranks, not four | The old test was wrong: two of four are not most. Its stalls and limits stay, and `MakingWay.LeaderThatHearsHalfOfTheVoters` has the old case. |
| `link_cut_and_leader_lost` waits 35 s, not 3, before the leader is lost | Stricter for its bug, which the shorter wait missed. Runs must count all the while, and the limit of 45 s stays. It no longer plays an election while the far host still votes. |
| Two rigs take a `recovering` rank for one that is down | As strict: such a rank used to be listed as down. |
| The autopsy follows the ledger's large keys, and takes only sound handoffs | As strict. It sees what it saw before. |
| The lab's checker requires the stated error at every epoch and the bound in places, and the top bits of a nonce follow the inflow | Stricter. No check was removed, and 48 random bits still tell attempts apart. |

A reader found these changes to the simulation less strict than they had to be, and a developer who wrote none of them went over each.

| Change | Verdict |
|---|---|
| An export may lose its pin on a rank that was ever short of disk | **Tightened.** The disk must have been short since 5 s before the pin, which is how often a rank measures it. |
| `CommitsGoOnWhileASlowRanksBackupsLoad` writes no checkpoints | It cannot, since it delays all background work by 20 s, and commits rightly wait for overdue checkpoints. **A second test** has them, and delays only the loads, under the same limit. |
| A destroyed rank counts as a lost disk until the leader has missed it | As strict as can be true. A leader may appoint a rank for an answer that it gave just before it went, and no leader can know better. |
| Files that cannot be read escape the bound on a disk | **Tightened.** They are kept in case the error passes, so they cannot share the bound of their replacements. They now have one of the same size. |
| `try_read` waits longer for large answers | As strict. It adds only the time for which the link must carry the answer, and `query` still has 60 s in all. |
| `OutliveAnOutage` waits up to two hours for a solver | **Tightened.** Every solver must be computing before the outage, and the wait lasts only while it is. |
| Seeds on tight hosts skip the last fault | **Tightened.** They lose a rank for good, and must count another run within 60 s of having the hosts that they need. The usual 10 s are not promised where shards take turns in memory. |

## File by file, since b0ea716

A reader who wrote none of it went through the whole difference of each of these files. Quorra passed every check that was put back.

| File or change | Verdict |
|---|---|
| `sim/faults.cpp` | Stricter: no fault is gone, and those of disks also strike whole hosts. A drain is withheld only after such a strike. |
| `sim/cluster.cpp` | As strict. A killed rank now keeps its keepsake, but a power cut, a stop or a move still leaves it doubted. |
| `sim/checker.cpp` | As strict. A disk is lost until its rank is registered, which catching up implied before there were keepsakes. The other excuses are judged above. |
| `sim/simulation.cpp` | **Looser:** on tight hosts, the 10 s before the operator looks were added to the limits of 240 s and 60 s. They now count. The floor under a link's speed matters only to new shapes. |
| `ledger.pml` | As strict: with no hosts, keepsakes or stand-in, its quorums and assertions are the old ones. |
| Its `STANDSTILL` | **Never searched with a stand-in,** with which the rule that it had, and the protocol's page gave, shows a stale ledger. The code asks for more. The model and the page now do too: that holds, and breaks without either of its two conditions. |
| `test_planted_bugs.py` | As strict: no bug is gone, and none has more seeds. Those with new anchors break the same rule, or less of it. |
| `host_faults.py` | Stricter: every disk must be named, ranks must stay up, and maps are owed throughout. |
| `rig.py` | Stricter: a map is owed within 30 s, whoever leads. Waits end once a study has stopped at a count, but its faults await only runs, and the checker judges the stop. |
| `checker/maps.py` | Stricter: the bound is in places, and the stated error is required of every answer. |
| `checker/promises.py` excuses a map that the leader had kept | Right, but **no doctored record reached that check.** One now does. |
| `test_strangers.py`, `test_slurm.py` | As strict. Their fixtures moved unchanged, and held connections now strike etcd's ports too. |
| `test_stated_error.py` | Stricter: sorted runs must now keep the error, so the warning about retries is gone. A miss is forced in the ranks' memory, and must be owned up to as before. |
| `test_operations.py`, `test_late_shards.py` | As strict, apart from the cost that two hosts need both. Each change is judged above. |
| `test_copies.py`: a copy is refused once its hidden original has run (e2a4077) | **Dropped,** though true. It is back, and takes 15 s. |
| `test_copies.py`: a launcher does not follow a rolled-back study (e2a4077) | **Looser:** it looked for solvers' logs, and would have missed a claim. The study is now restored, and must have no attempt. |
| A lone host that a solver stops (e2a4077) | **Looser:** the checker was off to the end, and four runs sufficed. It is now off for 10 s, and all six must count, be read and have every copy. |
| `test_restoring.py` merges its variants (e2a4077) | As strict: one rank loses the file and one keeps it, and each must be refused. |
| c2b4fa3 | It only adds tests. |
| `wait_until_healthy` | As at b0ea716. It requires `fully_replicated` again, and so refuses etcd on one of three hosts. |

## Since the format became 7

A second reader went through each of these changes too.

| Change | Verdict |
|---|---|
| The launcher with a stale table raced the leader's one look at the files, and failed now and then | The first replacement could skip its count of attempts. The test now provokes that look and awaits it, and has its old assertions. |
| Tests of thousands of epochs fail after 30 s without a counted run, and had 900 s in all | **Looser** in all. They have their 300 s again, except under `scripts/shake`. |
| Five tests require `quorra down` to fail where it could not tell a host | Right. Four of their calls looked only at the message, and now require the exit code too. |
| A study that lacks a host's memory must go on from disk, where it had to wait | Right. But the simulation's bound on memory now trusts a rank's own count of its states on disk, and only a scenario still requires the status to name memory. |
| A launcher remembers a claim's last renewal; a test awaits a dead rank's port; the bundle is made under a preloaded library | As strict. |

## Since f034c5e

So did another, for these.

| Change | Verdict |
|---|---|
| `strided.f90` attaches through a pointer argument | **Dropped** the plain `attach(cells%id)`. Both are now tried. |
| The group reads linked runs, with three modes | **Looser:** all three set `QUORRA_GROUP`, which the first had done without. Now only the folder that the group can write does. |
| Suspended jobs that are most of the hosts | Stricter: they alone hold some shards, and are resumed. A run must count within 150 s, where it had up to 210. |
| One suspended job may be gone before it is resumed | As strict: its own command may end it after the drain, and the assertions are the same. |
| A crowd's key exchanges must all be answered | Right: a link has only 10 s to open. All must still be answered if the test took less, and a second, small crowd in any case. |
| `Machine.processes()` leaves out a node's child | Right: it was taken for the node until it had started its own program. |
| The launcher with a stale table | Stricter: only a refusal by the launcher that missed the edit counts. |
| An edit of the mesh, with and without the note | As strict: the harder case is left, and the note has a test of its own. |
| Set-ups moved to a helper or a fixture, and marks of expected failure removed | As strict. No limit, timing or seed has changed. |

## The last mends

| Change | Verdict |
|---|---|
| c7710976: a crowd of callers takes each step together | As strict: the crowds and the assertions are the same, and the node still asks last. |
| 1a200c85: two known issues take only a refusal for a refusal | Stricter once they are mended. Until then a command that fails by chance counts as the expected failure, as a failed set-up already did. |
| c520c580: a run on a drained host | Stricter: `quorra down` must now succeed afterwards. |
| ccabc633, a56328b8, aa072a98 and 62650c55 | They only add tests. |

## The tests that 0.6.0 changed

A reader who wrote none of them went through these. The 43 reproductions from which this release's tests of open bugs were adapted were also run as first written, and all pass.

| Change | Verdict |
|---|---|
| Two tests of flags that reach a running attempt are gone | That mechanism is gone. The test of a trial's marker now waits a second for it to be passed on, which can miss a fault under load, but cannot fail for load. |
| The expected failures of a host that is off, of bare times and of a stop file | Replaced by `test_boundaries.py`, which asserts the documented outcome in both directions. |
| An unused file may be removed; a package that only the job finds; a result that one run wrote; a spent inotify | Stricter: each must now pass, in more variants. |
| A folder that is only read has three copies for twelve runs in turn, where two runs at once were to share one | **Looser** than the old aim, which never passed. Each run that goes at once has its own copy by design. |
| `test_restarts.py` only prints the ranks that are shed over 25 s after a restart (a5d6e6f4, 9466eb0a) | **Looser.** A starved machine can rightly cause that, so it cannot be put back. `stalls_test.cpp` requires that nobody is shed. |
| A host that keeps only its folder of nodes (f0b379d3) | **Looser:** the study had no counted run to lose. It has ten again. |
| An archive's XDMF arrays are compared by value (92a3c5c2) | **Looser:** their types were no longer compared. They are again. |
| The report's sampling error is judged by the saved interval (a776971a) | The old upper limit was wrong for the default estimator. The lower limit, and both limits of the other fields, are as they were. |
| The plan's inodes are tested with 100 more inputs (9b9972fa) | The same limits, though the dead ends are now a smaller share of the count. |
| Copies of a running study may lose files that change (19f38096) | As strict. Any other complaint of `cp` fails, and two calls that were unchecked are now checked. |
| 41b17e6d, ba0eefd9, 66e60745, 4a323eda, 437fc55f, ae536fd1, 65bd7f56, 8cbdc463, 956892fb, 66732448 and e6a8a879 | As strict. |
| cb04ea87, 68306481, c148e880, aa2a89b9 and dda05782 | Stricter. |
| 4a33c30c and 55dd3562 | Each dropped a case, and both cases had already been put back. |

Another such reader went through the last changes before the release.

| Change | Verdict |
|---|---|
| `Moving.CopyingThatHangsIsNoticedThoughTheLeaderKeepsChanging` now drains a rank (1716d357) | As strict for copies that a shard needs: it has the same limits, and fails if the timer is kept out of the ledger. **Looser** for a move that only improves the balance. That is now put off, and nobody is shed. Its timer is not in the ledger, so a leader that changes every 20 s never gives it up, which costs only the balance. |
| The `Outage` fixture takes every shard to be large (1716d357) | **Looser:** its two older scenarios no longer ran with small shards, for which the leader sheds a rank sooner. They now run with both, and pass. |
| Even seeds of the simulation take their shards to be large (1716d357) | As strict. The choice draws no random number, and the faults and checks are the same. With odd and even exchanged, 1,200 plain seeds passed, and so did 200 each of `--binned`, `--restless` and `--hosts`. |
| A host that keeps only its folder of nodes, and an archive's XDMF arrays (f7b4cb56) | Stricter. Both checks of the table above are back. |
| Tests named after their subjects (01be73a0) | As strict. The files had 158 test functions before, and have them still. Their syntax trees, with those of the helpers and marks, differ only in three names of files. |
| The fetcher's fixture has a million cells, and is itself a keeper (a4841fb4) | As strict. The older test's assertions are unchanged. |
| On a full disk, a failed attempt takes every inode, and not 400 (b2e00a25) | As strict: the assertions are the same, and the disk is fuller. The test as it was also passed the one time that it was tried. |
| Each kind of installation also runs a study with `absolute_error` (fbd351c8), and `--state counted` (f82e1d85) | Stricter. |
| Paths of the manual's pages, and the module that has `_BULK_BYTES` | They follow the moves, and check the same. |
| `test_no_fault_is_left_out` excuses the five faults during a repair (77b9aa2b) | As strict for every older fault. The new ones are played only by `scripts/bench all-faults` and `faults`, so the suite does not have them. |
