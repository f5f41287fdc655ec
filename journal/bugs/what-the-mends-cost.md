# What the mends cost

Release 0.4.0 keeps every mend, whatever it cost. This page gathers the larger costs. Each bug's own page has the rest.

## Release 0.5.0

**The launcher now starts at most about 84 runs a second, where it started 569.** [Each attempt's private tree](../work-directories.md) is the likely cause, but we did not profile that trial. The servers' mends cost no processor time that we could measure. Each commit ran alternately with `5863fa19`, on an idle AMD EPYC of 32 cores. Each figure is the median and range of three runs.

| Trial | Figure | `5863fa19` | `285db244`; for the last two rows, `8ee07fa5` and `ce31b40d` |
|---|---|---|---|
| `scripts/bench throughput --runs 2000` | Million values a server CPU-second | 97 (93-100) | 98 (96-99) |
| | Million values a CPU-second of the solvers' library | 181 (143-184) | 185 (179-191) |
| | The wait for an acknowledgment, p99, s | 2.88 (2.60-3.04) | 2.95 (2.68-2.99) |
| `quorra run` of 500 synthetic runs of 1,000 cells and 4 steps, 8 at once, with no input files | s | 6.94 (6.80-7.05) | 7.09 (7.08-7.21) |
| `scripts/bench short-runs --launcher --runs 2000` | Runs a second | 569 (558-636) | 84 (80-86) |

An acknowledgment now waits for two more synced writes, which would show on a slow disk. We did not time the trees of large projects.

## Speed of 0.4.0

**At full speed the servers take in 46% fewer values for each CPU-second, and the solvers' library needs 2.9 times the CPU time for a value.**
At a study's own pace the servers take in 30% fewer. [TLS on every link](relay-takes-over-authenticated-link.md) is the likely cause, but nothing was profiled or tuned.

The trial compared 0.3.0 with 0.4.0 as it was at `8140a2e`, shortly before its last mends; `tail` is from `0eed4bd`, before the limits on memory. They ran alternately, on an idle AMD EPYC
of 32 cores. Each figure is the median and range of three runs, except that `tail` ran once for each. Every answer was right, and no run was lost in `tail`.

| Benchmark | Figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `throughput`, at full size | Million values a server CPU-second | 134 (118-134) | 72 (70-72) |
| | Million values a CPU-second of the solvers' library | 296 (278-299) | 103 (99-103) |
| | The wait for an acknowledgment, p99, s | 2.9 (2.9-3.6) | 5.5 (5.2-5.6) |
| | The servers' peak memory, GB | 5.5 (5.4-5.6) | 5.0 |
| `paced`, shortened | Million values a server CPU-second | 97 (95-98) | 68 (65-68) |
| | The wait for an acknowledgment, p99, s | 0.10 (0.10-0.12) | 0.12 (0.11-0.13) |
| | A rank's peak memory, GB | 3.1 | 3.1 |
| `tail`, shortened: 13 faults, and 4% of a Lockgate rank's share | The wait for an acknowledgment, p99, s | 1.14 | 1.17 |
| | The longest wait after a rank's fault, s | 1.14 | 1.17 |
| | The longest wait after the leader's, s | 2.1 | 1.9 |
| | The longest outage of reads, s | 9.2 | 4.0 |
| | Short of copies, s | 11.7 | 12.0 |
| | CPU time, s | 432 | 569 |

```sh
scripts/bench throughput
scripts/bench paced --cells 167000 --concurrency 100 --windows 400 --window-s 20 --no-sink
scripts/bench tail --cells 56000 --earlier-runs 150 --hold-s 10 --rest-s 2 --calm-s 20
```

None of these has a stated error, **which costs more again.** Over 4,000 runs, its fold alone takes
[15 ns a value for 5.8](failed-runs-break-stated-error.md). 0.4.0 has not been timed beside Melissa, or on several machines.

## Other costs

Sizes are for 4,000 runs with `error = 2`. Lockgate's are from `quorra plan`, and were not measured.

| Kind | Cost | For |
|---|---|---|
| Memory | A series takes 482 bytes for 258, and 578 for 309 at its peak. With retries the peak fell, from 3,878 to 924. | [Failed runs](failed-runs-break-stated-error.md) |
| | Lockgate's least memory is 1.75 TB for 394 GB. It rose to 1.48 TB when the plan began to count overflow, and then by what else the plan had left out. So a machine accepts a study of under a quarter the size, unless `overflow_memory` is lowered. | [Slow extreme runs](slow-extreme-runs-spend-overflow-budget.md), [the least memory](plans-least-memory-is-too-little.md) |
| | A link holds 64 KiB in the middle of a record. The plan allows 112 kB for such a link, and 40 kB for an idle one. | [TLS](relay-takes-over-authenticated-link.md) |
| | A field with a tolerance keeps the values of up to twice as many series. | [Too few series](tolerance-is-judged-on-too-few-series.md) |
| | Every rank is planned as if it had the first shards, where the small places lie. | [Small places](small-place-with-many-steps-outgrows-plan.md) |
| | On a disk without a free block, a member of etcd holds up to three logs of 64 MB in memory. | [No free block](no-map-on-disk-without-free-block.md) |
| Disk | The log takes 1.05 bytes a value for 0.87. Lockgate's most disk is 2.4 TB for 1.3. | [Failed runs](failed-runs-break-stated-error.md) |
| | Each rank keeps a reserve of 256 kB more than its ledger. An unreadable file stays until the next checkpoint, or until the study is at rest. | [Short of disk](rank-that-is-short-of-disk-kills-itself.md), [unreadable blocks](unreadable-block-is-never-repaired.md) |
| | Each rank sets 1 MB aside for its ledger. A file that cannot be removed keeps its room. | [No free block](no-map-on-disk-without-free-block.md), [files that cannot be opened](file-that-cannot-be-opened-ends-rank.md) |
| | `witness/` has twice the files, and each coordinator makes up to one more synced write a second. | [Bad sectors](bad-sector-in-small-file-stops-start.md) |
| | `maps.nc` is a little larger, and a slice of it reads whole chunks. | [Damaged maps](damaged-maps-file-is-read-as-other-numbers.md) |
| | **With `error`, the plan asks for more disk:** 84.5 GB for each of Lockgate's ranks, in place of 50.1. It also counts the links' encryption, and 1.5 kB of memory for each run beyond 10,000. | [Overflow](plan-leaves-overflow-off-the-disk.md), [the ledger](plan-leaves-out-ledger-and-tls.md) |
| | **Each `quorra.open` of a stopped study reads all of `maps.nc` once,** and so does each export. | [Damaged maps](damaged-maps-file-is-read-as-other-numbers.md) |
| | Each change of the roster takes one more sync. A read that takes over 5 s is computed twice. A drain to one copy rereads that copy. | [Spares](rosters-spare-is-empty-after-power-cut.md), [a hung disk](hung-disk-stops-maps-while-idle.md), [a damaged copy](drain-keeps-the-damaged-copy.md) |
| Availability | **A study on two hosts needs both, even to show maps.** On three, a power cut from which one never returns needs `quorra drain`. | [An old disk](one-host-on-old-disk-outvotes-rest.md), [stale answers](replaced-host-gives-stale-answers.md) |
| | Nothing is acknowledged while `witness/` cannot be written, or served while it cannot be read. An unreadable file in `roster/` keeps its host from starting. | [Unwritten](unwritten-mark-hides-rollback.md) and [unreadable marks](unreadable-mark-hides-rollback.md), [the roster](unreadable-roster-is-taken-for-none.md) |
| | An absent host keeps its votes for 30 s, in which a reboot of another waits. | [An absent host](absent-host-loses-its-votes-too-soon.md) |
| | The first start after a reboot waits 3 s. A start waits up to ten minutes for a reader, and twice `--timeout` for a disk that hangs. | [Dropped locks](dropped-locks-start-each-rank-twice.md), [readers](reader-makes-next-job-fail.md), [slow reading](start-gives-up-on-rank-that-reads-slowly.md) |
| | A paused manager cuts off its member of etcd. A burst of callers is let in at half the speed. | [etcd's crash](one-tls-handshake-crashes-etcd.md), [strangers](strangers-handshakes-unseat-leader.md) |
| | Each new trial of a host that solvers cannot reach holds up runs for some seconds. A leader that makes way may take with it maps that it could still show. | [An unreachable host](host-that-solvers-cannot-reach-stalls-runs.md), [half the voters](leader-with-half-voters-never-yields.md) |
| | **Hosts that have no memory to spare for a failover now wait,** even if dry cells would have let them squeeze by. | [Failover](failover-ignores-memory.md) |
| | A host that solvers could not reach may stay shed for as long again as the cut lasted. An unbuffered attempt whose link stalls for 10 s is run again. | [Several hosts](solvers-cut-from-several-hosts-or-by-mtu.md), [stalled links](stalled-link-waits-a-minute-on-older-kernels.md) |
| | After a long outage, a solver may take 2 s more to find the leader. A spare that pauses for 2 s may cause a change of voters. | [Waiting solvers](waiting-solvers-swamp-coordinators.md), [spares](destroyed-spare-keeps-its-vote.md) |
| | A full rank always keeps its shards for 5 s. In a flood of costly hellos, up to half of etcd's handshakes go to callers that may have given up. | [Tight disks](shards-go-to-and-fro-on-tight-disks.md), [handshakes](trickling-handshakes-starve-callers-of-etcd.md) |
| | A study on one named host resumes up to 2 s later. A start waits 10 s after one whose machine died, and 60 s, not 30, for a listed host that hangs. | [A lone host](host-that-was-alone-serves-before-it-listens.md), [two starts](slower-of-two-starts-stops-the-study.md), [failed looks](host-that-could-not-look-is-taken-to-lack-data.md) |
| | After a power cut, a node with a `--data-dir` starts 3 s later, and a member of etcd copies its files once. | [Copies](copy-takes-data-of-original-it-cannot-find.md), [a frozen etcd](frozen-etcd-writes-in-successors-files.md) |
| | A drain waits rather than leave every copy on one host. Acknowledgments pause during a drain back to one rank. | [The last host](drain-leaves-every-copy-on-one-host.md), [one rank](dead-host-cannot-be-drained-back-to-one-rank.md) |
| | On several hosts, exactly half of the voters no longer show maps, nor do two ranks of three with `replicas = 3`. | [A replaced rank](replaced-rank-votes-as-caught-up.md) |
| | If the job of one of two hosts that share no directory is killed, the study waits for `quorra drain`. Two drains at once may both be refused. | [Two hosts](two-hosts-drain-each-other.md), [two drains](two-drains-leave-too-few-ranks.md) |
| | With three replicas on one host, one rank of three no longer shows maps. A study waits if all its coordinators have missed a rise of `replicas`. | [Raising `replicas`](raising-replicas-hides-what-was-published.md), [a stale leader](stale-leader-keeps-too-few-copies.md) |
| | A killed allocation holds its places until `silence_timeout`. With `overlap = false`, a place passes between allocations up to a second late. | [One run too many](allocations-start-one-run-too-many.md), [runs that have not exited](allocation-takes-the-place-of-a-run-that-has-not-exited.md) |
| | A suspended batch job may be drained after 10 s. The first command after one was suspended in its turn waits 20 s. | [Suspended jobs](suspended-batch-job-stops-study.md), [the setup lock](suspended-command-keeps-the-setup-lock.md) |
| Operation | After a host has lost power, `quorra down` exits with 1 until it is back or drained, or its nodes run elsewhere. | [A frozen host](down-takes-frozen-host-for-one-that-is-off.md) |
| | A lent host is drained once it has been cut off for 30 s, or dead for 10 s if it shares the directory. A host with ranks may run a coordinator and a member of etcd that it did not offer. | [Killed jobs](killed-batch-job-stops-study.md), [hosts with only ranks](hosts-with-only-ranks-leave-etcd-on-one.md) |
| | Restoring only the directory can take a second command, `quorra restore --force`, although no run is newer. | [Copies](copy-takes-data-of-original-it-cannot-find.md), [live backups](missed-restore-of-live-backup-goes-unnoticed.md) |
| | A sound run that is lost eleven times, in ways that it might have caused, is charged for it. | [Excuses](run-is-excused-without-limit.md) |
| | The solver's library needs `/proc`. Below a folder that others can write, Slurm's own remarks no longer reach `solver.log`. | [An exchanged study](study-is-exchanged-after-its-check.md) |
| | Where hosts have their own directories, a start and a stop call each once more, and `quorra run` leaves up a study that a power cut had ended. | [A boot line](down-succeeds-though-host-would-boot.md), [a missed edit](host-that-missed-an-edit-relabels-counted-runs.md), [a failed start](failed-start-stops-other-hosts.md) |
| | A rank that was borrowed with a copy of its folder is drained into a new one. | [Another folder](rank-is-borrowed-with-another-folder.md) |
| | `quorra down` exits with 1 if a host with its own directory could not be told, until that is booted or drained. | [No host was told](down-succeeds-though-no-host-was-told.md) |
| | A study goes down to one host only once every other has been drained, even one that has died. | [A rebooting host](drain-gives-up-a-host-that-is-rebooting.md) |
| | A study whose states do not fit in memory goes on from disk, five to ten times more slowly. | [Memory](study-waits-for-memory.md) |
| | Each run gets a copy of each input of up to 1 MiB that its shell line names, and some lines that write or copy shared folders are refused. | [Shared inputs](runs-share-an-input-that-their-command-writes.md), [linked cases](copy-of-a-linked-case-is-the-original.md) |
| | The Fortran module needs Fortran 2018, and copies each step once more. | [Strides](fortran-row-is-sent-with-its-neighbours.md) |
| | **An edit of a shared input costs each run in flight an attempt,** and a script that rewrites one is refused even with `concurrency = 1`. Each attempt looks at up to 500 files, twice. | [Rewritten inputs](script-rewrites-a-shared-input.md) |
| | With gfortran 12, passing on absent `optional` centres can crash. An array with the wrong number of dimensions stops the program, where it did not compile. | [Cell ids](fortran-ids-are-read-with-their-neighbours.md) |
| | A finished restore cannot be repeated without putting the backup back, and a host is restored under a new name only while the first is up. One that ran after the first had stopped needs `--force`. | [Old invitations](restore-with-an-old-invitation-takes-the-originals-ranks.md), [a later backup](later-backup-of-one-host-ruins-restore.md) |
| | `quorra down` exits with 1 while a killed launcher's machine is out of reach. An export does not outlast a stop. | [Solvers that are left](stop-on-another-host-leaves-solvers.md), [exports](export-waits-for-servers-that-have-stopped.md) |
| Statistics | A study file draws other parameters. For one smooth model, the real error of p99 is twice what it was. With Sobol's points, intervals are about 1.4 times as wide. | [Drawn parameters](drawn-parameters-follow-tables-pattern.md), [intervals](default-design-breaks-confidence-intervals.md) |
| | Sensitivity's margins are several times wider for skewed responses. | [Heavy tails](margins-leave-out-heavy-tails.md) |
| Feeding | A `.vtu` of a million cells took 1.1 s a step for 0.45, on a busy machine. Files with doubtful axes or times are refused. | [Meshes](only-one-fields-files-are-checked-for-mesh.md), [axes](netcdf-grid-is-fed-upside-down.md), [times](numbered-files-are-fed-in-reverse.md) |
| | Feeding files afterwards needs `--own-files` wherever another run might have written them. | [Another run's file](feed-afterwards-sends-another-runs-file.md) |
| | Coordinates beside an array must agree with the mesh. VTK's XML is read twice, which takes two or three times as long. | [Coordinates](coordinates-beside-an-array-are-not-followed.md), [pieces](vtk-pieces-are-not-held-to-their-parallel-file.md) |
| | An OpenFOAM run adds about 170 bytes a field to the ledger, and one with other times is refused only at its end. | [Edited times](edited-times-mix-two-times-in-a-map.md) |
| | A solver that links to one shared folder needs `--own-files`. Unpadded counts such as `1_5` and `1_15` need their pattern spelt out. | [Links](link-evades-the-feeds-reservation.md), [`0p25`](feed-reads-0p25-as-two-counts.md) |
| Formats | **An earlier release's study is refused.** The directory, the roster, `witness/`, the locks, etcd's keys and a stated error's state have all changed. The roster can no longer be edited by hand. | [The directory](edits-in-studys-directory-go-unchecked.md), [the roster](damaged-roster-spreads-to-every-host.md), [the mark](damaged-high-water-mark.md), [the ledger](ledger-with-large-entries-cannot-be-read.md) |
| | So have a rank's `stamp`, `NAME.timeline`, the launchers' posts, the ledger's fences and the nodes' specs. | [Copies](copy-takes-data-of-original-it-cannot-find.md), [posts](damaged-origin-or-group-needs-a-person.md), [excuses](run-is-excused-without-limit.md), [killed jobs](killed-batch-job-stops-study.md) |
| Protocol | Every link uses TLS, and opens with one more round trip. The hello, reports, directives and routes have changed, so solvers need this release's library. | [TLS](relay-takes-over-authenticated-link.md) |
| | Each link from a solver opens with 9 kB of filler. The roster's messages have 9 more bytes, and three hosts each make two more calls a second. | [A wrong MTU](solvers-cut-from-several-hosts-or-by-mtu.md), [a lone host](host-that-was-alone-serves-before-it-listens.md) |
| | **The secret is accepted only over HTTPS.** | [Plain HTTP](secret-is-accepted-over-plain-http.md) |
| | `fully_replicated` is false in more cases. A script that waits for it with one replica must wait for `settled`. | [One replica](fully-replicated-with-one-replica.md), [etcd's members](fully-replicated-does-not-look-at-etcd.md) |
