# Bugs

One page for each bug: how it showed, what caused it, how it was mended, and which test shows it.
Those that are still open are in [the known issues](../../docs/operating/known-issues.md).
[What the mends cost](what-the-mends-cost.md) is gathered in one place.

The pages are grouped by the component in which the bug showed.

[The ledger, its leader and etcd](#the-ledger-its-leader-and-etcd) ·
[A rank's files and disks](#a-ranks-files-and-disks) ·
[Planning memory and disk](#planning-memory-and-disk) ·
[Estimators and statistics](#estimators-and-statistics) ·
[Starting, stopping and draining hosts](#starting-stopping-and-draining-hosts) ·
[Backups, copies and restores](#backups-copies-and-restores) ·
[The study file, its tables and its edits](#the-study-file-its-tables-and-its-edits) ·
[Meshes](#meshes) ·
[The solver's library](#the-solvers-library) ·
[OpenFOAM](#openfoam) ·
[The feed](#the-feed) ·
[Importing runs](#importing-runs) ·
[The launcher and batch systems](#the-launcher-and-batch-systems) ·
[A run's inputs and results](#a-runs-inputs-and-results) ·
[Runs that continue over several jobs](#runs-that-continue-over-several-jobs) ·
[Reading and exporting maps](#reading-and-exporting-maps) ·
[The live page](#the-live-page) ·
[Security](#security) ·
[Building and testing](#building-and-testing)

## The ledger, its leader and etcd

- ["Fully replicated" did not look at etcd](fully-replicated-does-not-look-at-etcd.md)
- [A bit that flipped on the network entered the maps](values-on-network-have-no-checksum.md)
- [A coordinator answered from what it knew in an earlier term](coordinator-answers-from-an-earlier-term.md)
- [A crowd's handshakes unseated each leader](handshakes-of-a-crowd-unseat-each-leader.md)
- [A deposed leader's entries could reach the high-water mark](a-deposed-leaders-entries-reach-the-mark.md)
- [A destroyed spare kept its vote, and displaced a live rank](destroyed-spare-keeps-its-vote.md)
- [A frozen etcd could write in its successor's files](frozen-etcd-writes-in-successors-files.md)
- [A full disk is blamed on etcd](full-disk-is-blamed-on-etcd.md)
- [A host that solvers could not reach stalled every run](host-that-solvers-cannot-reach-stalls-runs.md)
- [A host that was replaced while only cut off gave stale answers](replaced-host-gives-stale-answers.md)
- [A large table filled etcd's quota for good](large-table-fills-etcds-quota.md)
- [A leader that could not call the ranks showed no map, and led for ever](leader-that-cannot-call-the-ranks-shows-no-map.md)
- [A leader that could not raise its mark was elected again at once](leader-with-failed-witness-is-elected-again.md)
- [A leader that had missed a rise of `replicas` went back to one copy](stale-leader-keeps-too-few-copies.md)
- [A leader that had missed an edit brought the old settings back](stale-leader-brings-old-settings-back.md)
- [A leader that heard half of the voters never made way](leader-with-half-voters-never-yields.md)
- [A leader that the launcher could not reach led for ever](leader-that-the-launcher-cannot-reach-leads-for-ever.md)
- [A leader whose host dropped full-size packets led for ever](leader-that-drops-full-packets-leads-for-ever.md)
- [A leader whose supervisor was silent could not be found by commands](leader-that-is-not-listed-takes-no-writes.md)
- [A ledger with large entries could be written, but not read](ledger-with-large-entries-cannot-be-read.md)
- [A line of about a minute at the leader's door could cost runs](a-minutes-line-costs-runs.md)
- [A new leader showed no map if most ranks could not write](new-leader-shows-no-map-if-ranks-cannot-write.md)
- [A rank that had recovered was never taken back](recovered-rank-is-never-taken-back.md)
- [A rank that returned just after its stand-in had called never voted again](returning-rank-is-never-registered.md)
- [A relay passed for a host that was down](relay-passes-for-host-that-is-down.md)
- [A shard stayed out of reach if all its holders were shed at once](shard-whose-holders-are-all-shed-stays-put.md)
- [A short `rank_timeout` unseated healthy ranks](short-rank-timeout-unseats-healthy-ranks.md)
- [A solver of a dropped history made a later drain stop the study](solver-of-a-dropped-history-stops-a-drain.md)
- [A stalled link waited for a minute on kernels before Linux 6.15](stalled-link-waits-a-minute-on-older-kernels.md)
- [A start that misread the ledger wrote over it](a-misread-ledger-is-written-over.md)
- [A study was founded twice, and acknowledged runs vanished](study-can-be-founded-twice.md)
- [A study with one replica on three hosts was "fully replicated"](fully-replicated-with-one-replica.md)
- [An earlier commit's ledger was taken for a damaged one](earlier-ledger-is-taken-for-damaged.md)
- [etcd could not make its folder again on a full disk](etcd-cannot-remake-its-folder.md)
- [etcd's members were put on hosts that were long dead](etcds-members-are-put-on-dead-hosts.md)
- [In a saturated study, the proposal was the last to give up on a slow rank](the-proposal-is-the-last-to-give-up-a-slow-rank.md)
- [Losing the larger of two hosts lost the study](larger-of-two-hosts-cannot-be-replaced.md)
- [Lowering `replicas` kept the extra copies](lowering-replicas-keeps-the-extra-copies.md)
- [No leader was elected after an etcd with a password was restored](restored-etcd-holds-an-old-token.md)
- [One host on an old disk lost acknowledged runs](one-host-on-old-disk-outvotes-rest.md)
- [One zeroed sector in a sole etcd member's log stopped the study](etcd-with-cut-log-takes-no-write.md)
- [Raising `replicas` hid what a smaller quorum had published](raising-replicas-hides-what-was-published.md)
- [Raising `replicas` waited for a host that was stopped](raising-replicas-waits-for-a-stopped-host.md)
- [Solvers that lost full packets, or two hosts, stalled every run](solvers-cut-from-several-hosts-or-by-mtu.md)
- [The high-water mark could trail the growth of a study](trailing-mark-hides-that-study-grew.md)
- [The high-water mark lacked a run that had just been acknowledged](witness-trails-the-acknowledgment.md)
- [The high-water mark stopped silently, and a rollback went unnoticed](unwritten-mark-hides-rollback.md)
- [The leader acknowledged a run that it knew to have one copy](a-run-with-a-lost-copy-is-acknowledged.md)
- [The old process of a replaced rank voted as if it had missed nothing](replaced-rank-votes-as-caught-up.md)
- [The status crashed the leader as a rank with a full disk joined](status-crashes-leader-as-full-rank-joins.md)
- [The status said "fully replicated" as a second host arrived](fully-replicated-as-second-host-arrives.md)
- [The status said "fully replicated" while a rank's registration was under way](fully-replicated-while-a-registration-is-under-way.md)
- [The study stopped if a host left just as another returned](absent-host-loses-its-votes-too-soon.md)
- [Three ranks needed a person if one was lost as another restarted](restart-during-a-loss-needs-a-person.md)
- [Waiting solvers kept the coordinators from recovering](waiting-solvers-swamp-coordinators.md)
- [With many percentiles and stops, no leader kept its lease](many-stops-cost-leader-its-lease.md)

## A rank's files and disks

- [A bad sector in `roster/` or `witness/` kept a study from starting](bad-sector-in-small-file-stops-start.md)
- [A bad sector in a lock's file kept a study from starting](bad-sector-in-lock-stops-start.md)
- [A block of another record passed its checksums, and was counted](a-misplaced-block-is-counted.md)
- [A checkpoint's range was not checked](checkpoints-range-is-not-checked.md)
- [A damaged `origin` or `group` needed a person, and other damage went unnoticed](damaged-origin-or-group-needs-a-person.md)
- [A damaged high-water mark stopped the study, and blamed the ranks](damaged-high-water-mark.md)
- [A damaged item of the roster stopped the study, and the error blamed something else](damaged-small-file-is-not-named.md)
- [A generous `handoff_disk` ended every pin](generous-handoff-disk-ends-every-pin.md)
- [A handoff that had become a run's last copy was not read again](a-last-handoff-is-not-read-again.md)
- [A hung disk stopped every acknowledgment, and the status said that all was well](hung-disk-stops-runs-in-silence.md)
- [A late shard could not leave holders that were wholly full](late-shard-cannot-leave-full-holders.md)
- [A late shard never asked its keeper again](late-shard-never-asks-its-keeper-again.md)
- [A pause on tight disks stops the study](pause-on-tight-disks-stops-study.md)
- [A rank kept old checkpoints at rest](rank-keeps-old-checkpoints-at-rest.md)
- [A rank that began on a full disk has no reserve](rank-that-began-on-full-disk-has-no-reserve.md)
- [A rank that is short of disk kills itself](rank-that-is-short-of-disk-kills-itself.md)
- [A rank's own files used up its descriptors](ranks-files-use-up-its-descriptors.md)
- [A read error that passed stopped a study, ended a snapshot, or doubled the archives](a-read-error-outlasts-its-fault.md)
- [A restart of all busy ranks stalled the study](restart-of-all-ranks-stalls-the-study.md)
- [A restart of some ranks stalled a saturated study](restart-of-some-ranks-stalls-a-saturated-study.md)
- [A run with over 2 GiB in one shard aborted ranks again and again](a-large-run-aborted-ranks.md)
- [A slab of over 4 GiB aborted its rank at every checkpoint](slab-of-over-4-gib-aborts-its-rank.md)
- [A spent quota kills every rank](spent-quota-kills-every-rank.md)
- [A start on a full disk left no budget for handoffs](start-on-a-full-disk-leaves-no-handoff-budget.md)
- [A study that was started again on full disks showed no map](restart-on-full-disks-shows-no-map.md)
- [A trial of the disk left its file](trial-of-a-disk-leaves-its-file.md)
- [Added ranks did not relieve a spent `kept_disk`](added-ranks-leave-kept-disk-spent.md)
- [After one server of three was lost, the repair stopped for ever](a-repair-stopped-for-ever.md)
- [An archive that could not be read was repaired into itself](unreadable-archive-is-repaired-into-itself.md)
- [An open dataset kept `kept_disk` spent](a-pin-keeps-kept-disk-spent.md)
- [An unreadable handoff stayed for as long as no more runs came](unreadable-handoff-is-freed-late.md)
- [Bad sectors in both copies of a small file kept a host from booting](bad-sectors-in-both-copies-stop-boot.md)
- [Commits wait for checkpoints that queue behind other work](commits-wait-for-queued-checkpoints.md)
- [Each restart of a rank that had not caught up left a ledger behind](restarts-pile-up-ledgers.md)
- [Kept values filled a shared disk](kept-values-fill-a-shared-disk.md)
- [Kept values of late shards could not be read while the disks were short](kept-values-of-late-shards-cannot-be-read.md)
- [Late shards cannot be read on short disks](late-shards-cannot-be-read-on-short-disks.md)
- [New ranks do not relieve short disks](new-ranks-do-not-relieve-short-disks.md)
- [No map was served on a disk without a free block](no-map-on-disk-without-free-block.md)
- [One damaged bit in one host's roster spread to every host](damaged-roster-spreads-to-every-host.md)
- [One failed read of `witness/` hid a rollback](unreadable-mark-hides-rollback.md)
- [One file that could not be opened or synced ended its rank at every start](file-that-cannot-be-opened-ends-rank.md)
- [One hung disk stopped every map while no runs arrived](hung-disk-stops-maps-while-idle.md)
- [One small file was the only key to the whole study](identity-file-has-no-second-copy.md)
- [One unreadable block kept a rank out for ever](unreadable-block-is-never-repaired.md)
- [One wrong answer from the file system made ranks destroy sound files](one-look-destroys-a-sound-file.md)
- [Ranks deleted their own files when their folder was moved aside](ranks-delete-their-files-in-a-moved-folder.md)
- [Shards went to and fro between ranks whose disks were tight](shards-go-to-and-fro-on-tight-disks.md)
- [Short reads made both holders delete sound checkpoints](short-reads-delete-sound-checkpoints.md)
- [Staging went to runs that delivered nothing, and was taken from one that did](staging-goes-to-runs-that-deliver-nothing.md)
- [Stale handoffs take the room for a copy](stale-handoffs-take-room-for-copy.md)
- [The repair of a file that was cut short did not survive a restart](repair-inside-a-cut-segment.md)
- [The roster's spares were empty after a power cut](rosters-spare-is-empty-after-power-cut.md)
- [The spare file was not renewed after a disk's fault](spare-file-is-not-renewed-after-a-fault.md)
- [Two read errors that passed made a rank drop a sound log](two-read-errors-drop-a-sound-log.md)
- [Two seconds of read errors made former holders delete a snapshot's only copies](a-former-holder-drops-a-misread-snapshot.md)
- [With a tolerance, the logs had far more files than planned](tolerance-needs-more-descriptors-than-planned.md)
- [With kept values, one damaged record stopped a shard for ever](damaged-record-stops-shard-with-kept-values.md)
- [With three replicas, a full third host stopped every acknowledgment](full-third-host-stops-three-replicas.md)

## Planning memory and disk

- [`quorra extend` does not check the disks](extend-does-not-check-disks.md)
- [A sorted sweep took many times the planned memory](sorted-sweep-outgrows-the-plan.md)
- [A study of 0.4.0 was refused, or stopped, on the memory that it had](stored-study-outgrows-todays-plan.md)
- [A study of one percentile spent its overflow budget on normal data](one-percentile-spends-overflow-budget.md)
- [A study waited for memory that nobody would bring](study-waits-for-memory.md)
- [An extension could stall a study for memory](extension-outgrows-its-memory.md)
- [An extension counted a shared disk once for each host](extend-counts-shared-disk-for-each-host.md)
- [Hosts that shared a disk each planned for all of it](hosts-each-plan-for-a-shared-disk.md)
- [One lost host ran the others out of memory](failover-ignores-memory.md)
- [One weighted map of a study with many events took gigabytes](a-weighted-map-took-gigabytes.md)
- [Raising `runs.count` to what `extend` had already run was refused for want of disk](counted-runs-of-an-extension-need-disk-again.md)
- [Ranks budgeted their disks by the plan's guess, or by their mean shard](disks-were-budgeted-by-guesses.md)
- [Runs that all flood one small area were counted one in each epoch](one-river-was-counted-run-by-run.md)
- [Slow extreme runs spent the overflow budget](slow-extreme-runs-spend-overflow-budget.md)
- [The plan left out `maps.nc`](the-plan-leaves-out-the-maps-file.md)
- [The plan left out the links of an exchange of shards](plan-leaves-out-links-of-an-exchange.md)
- [The plan left out the tables](plan-leaves-out-the-tables.md)
- [The plan of a weighted study gave the sampling error of equal runs](the-plan-ignored-weights.md)
- [The plan of memory allowed too little for the ledger](plan-leaves-out-copies-of-ledger.md)
- [The plan of memory left out a long ledger, and the links' encryption](plan-leaves-out-ledger-and-tls.md)
- [The plan took every solver's link for a busy one](plan-takes-idle-links-for-busy.md)
- [The plan's disk left out overflow](plan-leaves-overflow-off-the-disk.md)
- [The plan's least memory was too little](plans-least-memory-is-too-little.md)
- [The status advised a remedy for a full host that was not enough](status-advises-a-second-host-that-cannot-help.md)
- [With `--hosts`, the disk is not checked](with-hosts-disk-is-not-checked.md)
- [With a far too fine error, ranks outgrew the plan's most memory](a-fine-error-outgrew-the-memory.md)
- [With one rank away, a large study stopped for want of memory that it would never use](an-heir-stopped-for-memory-it-would-never-use.md)

## Estimators and statistics

- [`hypot` of small values is zero](hypot-of-small-values-is-zero.md)
- [A 95% confidence interval missed every time](default-design-breaks-confidence-intervals.md)
- [A 95% interval of a return level held in 52% of cells](weighted-intervals-are-too-narrow.md)
- [A binned field's sensitivity was refused in a study with scenarios](a-binned-sensitivity-refused-in-scenarios.md)
- [A bound of 0 was given where runs had been rounded together](rounded-ties-are-called-exact.md)
- [A dry cell's stand-in is interpolated](a-dry-cells-stand-in-is-interpolated.md)
- [A dry mark ranked as its number](a-dry-mark-ranked-as-its-number.md)
- [A dry mark ranked by a guess](a-dry-mark-ranked-by-a-guess.md)
- [A dry mark was a number, and each reader guessed its meaning](a-dry-mark-is-a-number.md)
- [A float at the level is above it](a-float-at-the-level-is-above-it.md)
- [A freeboard inherited its level's low mark](a-freeboard-inherited-a-low-mark.md)
- [A rate far below the total was raised](tiny-rate-is-raised.md)
- [A real bed was taken for a dry mark](a-real-bed-was-taken-for-a-dry-mark.md)
- [A slab with no cells repeated its first thinning](slab-without-cells-repeats-first-thinning.md)
- [A threshold below every float was not always exceeded](threshold-beyond-every-float.md)
- [A tolerance was judged on too few series](tolerance-is-judged-on-too-few-series.md)
- [A tolerance was met in 95% of the series when 91% met it](tolerance-is-judged-for-each-percentile-apart.md)
- [An estimate could lie one place outside its bound](estimate-is-one-place-outside-its-bound.md)
- [An extended study states the places of its first count](stated-places-of-the-first-count.md)
- [An extension that was not declared broke the stated error](undeclared-extension-breaks-stated-error.md)
- [An input is left out, and nothing notices](input-is-left-out-unnoticed.md)
- [An input that was never used got 44% of the variance](default-design-gives-unused-input-share.md)
- [By default no error was stated](by-default-no-error-is-stated.md)
- [Confidence intervals left out late failures, and took in those of other scenarios](intervals-allow-for-the-wrong-failures.md)
- [Correlated inputs got wrong shares with tight margins, and no warning](margins-leave-out-correlated-inputs.md)
- [Dry ground fell in the worst hazard class](dry-ground-fell-in-the-last-class.md)
- [Dry ground was supercritical](dry-ground-was-supercritical.md)
- [Exact moments of subnormal values had a margin of 0](subnormal-moments-have-no-margin.md)
- [Gauges decided the tolerance](gauges-decide-tolerance.md)
- [Intervals and bounds did not hold](intervals-and-bounds-that-did-not-hold.md)
- [Retried runs broke the stated error](retried-runs-break-stated-error.md)
- [Runs that failed for good broke the stated error](failed-runs-break-stated-error.md)
- [Small fields shared one dry mark](small-fields-shared-a-dry-mark.md)
- [The 100-year arrival time was the latest arrival](return-level-of-an-arrival-is-the-latest.md)
- [The number for dry ground was averaged as a level](dry-ground-is-averaged-as-a-level.md)
- [The safe end of a field was taken for the dangerous one](the-safe-end-is-taken-for-the-worst.md)
- [Water that arrived at 0.3 s "exceeded 0.3 s"](time-exceeds-itself.md)
- [With a heavy-tailed inflow, the shares' margins held half of the time](margins-leave-out-heavy-tails.md)

## Starting, stopping and draining hosts

- [`--hosts` took ranks away from hosts that have their own directories](listed-host-with-own-directory-loses-its-ranks.md)
- [`quorra down` did not say that a host's boot line would start it again](down-succeeds-though-host-would-boot.md)
- [`quorra down` on another host left solvers running](stop-on-another-host-leaves-solvers.md)
- [`quorra down` overlooked a host that had just joined only to run solvers](down-overlooks-a-host-that-has-just-joined.md)
- [`quorra down` overlooked a run on a drained host](down-overlooks-a-run-on-a-drained-host.md)
- [`quorra down` said that a host did not answer, though it did](down-blames-host-that-has-just-joined.md)
- [`quorra down` succeeded though it had told nobody, and the study ran on](down-succeeds-though-no-host-was-told.md)
- [`quorra down` succeeded while nodes went on running](down-succeeds-while-nodes-go-on.md)
- [`quorra down` took a frozen host for one that is off](down-takes-frozen-host-for-one-that-is-off.md)
- [`quorra drain` passed over a dead host's nodes if another had borrowed them](drain-passes-over-borrowed-nodes.md)
- [`quorra drain` returned while the drained etcd still served](drain-returns-while-etcd-still-serves.md)
- [`quorra run` could not resume on a host that had been drained](a-run-on-a-drained-host-waits-for-ever.md)
- [`quorra run` starts a host again that `quorra down --host` has stopped](run-starts-a-stopped-host-again.md)
- [`quorra server` hung after `quorra run` was killed](server-hangs-after-quorra-run-was-killed.md)
- [`quorra up` on a host that had missed the stop let nobody boot](up-after-missed-stop-lets-nobody-boot.md)
- [`quorra up` on an empty disk begins a second study](up-on-an-empty-disk-begins-a-second-study.md)
- [`quorra up`, and even a read, took the other hosts' nodes away](up-takes-other-hosts-nodes-away.md)
- [`quorra view` blamed a `quorra down` that nobody had given](a-view-blames-a-stop-that-nobody-gave.md)
- [A `--data-dir` that was not UTF-8 was altered](data-dir-that-is-not-utf-8.md)
- [A `quorra boot` that only listened was taken for a running host](a-listening-boot-is-taken-for-a-running-host.md)
- [A command on a host that could not hear the others stopped them all](failed-start-stops-other-hosts.md)
- [A command stops servers that are another's](a-command-stops-servers-that-are-anothers.md)
- [A command that was suspended in its turn kept all others waiting](suspended-command-keeps-the-setup-lock.md)
- [A dead host could not be drained back to one rank](dead-host-cannot-be-drained-back-to-one-rank.md)
- [A drain could leave every copy on one host](drain-leaves-every-copy-on-one-host.md)
- [A drain down to one rank deleted the only sound copy](drain-keeps-the-damaged-copy.md)
- [A drain down to one rank left only a damaged ledger](drain-keeps-the-damaged-ledger.md)
- [A drain ended while its rank had a run that an absent holder lacked](drain-ends-before-an-absent-holder-has-caught-up.md)
- [A drain from a cut-off host retired the others' servers](drain-from-cut-off-host-retires-others-servers.md)
- [A drain gave up a host that was only rebooting](drain-gives-up-a-host-that-is-rebooting.md)
- [A drain succeeds if no leader answers](a-drain-without-a-leader-succeeds.md)
- [A drain that had been given up took effect afterwards](drain-that-was-given-up-takes-effect.md)
- [A drain that left too few live ranks waited for ever](drain-counts-dead-ranks.md)
- [A drain waited for a long run, over a handoff that nobody needed](a-drain-waits-for-a-needless-handoff.md)
- [A drained coordinator was made up for at the next start](drained-coordinator-returns-at-next-start.md)
- [A drained rank left with a handoff that it could not read](drained-rank-leaves-with-an-unreadable-handoff.md)
- [A host that could not look was taken to lack the data](host-that-could-not-look-is-taken-to-lack-data.md)
- [A host that had missed a drain told one rank too many to leave](stale-host-tells-too-many-ranks-to-leave.md)
- [A host that had missed a start or a stop harmed the others](a-missed-order-harms-other-hosts.md)
- [A host that had missed new ranks made them again, empty](host-that-missed-more-ranks-makes-them-again.md)
- [A host that is cut off unseats the others](a-cut-off-host-unseats-the-others.md)
- [A host that joined by invitation refused every run that needed `cell_area`](invited-host-lacks-cell-measures.md)
- [A host that returned with an empty disk started a second set of nodes](an-emptied-host-starts-a-second-set-of-nodes.md)
- [A host was drained while it had the only copies of a replaced rank](drain-succeeds-while-shards-are-missing.md)
- [A host with a full or failed disk hears no order](a-host-with-a-full-disk-hears-no-order.md)
- [A job that was killed in its drain returned with fewer ranks](job-killed-in-its-drain-returns-with-fewer-ranks.md)
- [A job went on draining into hosts that had left](job-drains-into-hosts-that-have-left.md)
- [A join left an empty folder in the study's directory](join-leaves-an-empty-folder.md)
- [A join that was killed came back without its rank](killed-join-comes-back-without-its-rank.md)
- [A joining host ignores the study's fixed ports](a-joining-host-ignores-the-fixed-ports.md)
- [A node whose lock had a bad sector was never restarted](bad-sector-in-lock-stops-restart.md)
- [A process that could not start said nothing](a-process-that-cannot-start-says-nothing.md)
- [A rank that a drained host replaced was counted as a rank of the study](stale-replacement-outweighs-a-retirement.md)
- [A rank that was drained before it had joined was given shards](rank-that-was-drained-before-joining-gets-shards.md)
- [A rank that was replaced on its partner's host left runs on that host alone](replacement-leaves-runs-on-one-host.md)
- [A rank was borrowed with another folder, and given back without its runs](rank-is-borrowed-with-another-folder.md)
- [A reader after a power cut kept the hosts from booting](reader-after-power-cut-keeps-hosts-from-booting.md)
- [A reader on the login node made the next job fail](reader-makes-next-job-fail.md)
- [A roster that could not be read for a moment stopped a host for good](unreadable-roster-is-taken-for-none.md)
- [A run could be kept only by a host that was leaving](run-is-kept-only-by-a-host-that-is-leaving.md)
- [A sound drain failed, because a rank was late to call the new leader](drain-takes-a-late-rank-for-a-lost-shard.md)
- [A start gave up on a rank that was reading its disk](start-gives-up-on-rank-that-reads-slowly.md)
- [A start that was killed as it took over a host's nodes never resumed](killed-takeover-never-resumes.md)
- [A start that was refused had already changed the study](refused-start-changes-study.md)
- [A start waited for ever for a disk that hung](start-waits-for-ever-for-hung-disk.md)
- [A stop on a host whose clock was ahead overrode the next start](stop-by-a-fast-clock-overrides-the-next-start.md)
- [A study could be created over one that had just begun](study-is-created-over-another.md)
- [A study stops in silence for want of a relay](a-study-stops-for-want-of-a-relay.md)
- [A study that grew from one rank kept one copy](study-grown-from-one-rank-keeps-one-copy.md)
- [After a drain of its host, `quorra run` had its solvers killed every 2 s](drain-of-the-runs-host-kills-its-solvers-for-ever.md)
- [After its locks were dropped, a study never ended, and `quorra down` did not stop it](study-with-dropped-locks-never-ends.md)
- [An export on another host passed for a `quorra run`](an-export-elsewhere-passes-for-a-run.md)
- [Dead hosts could not be drained while the study waited for etcd](dead-hosts-cannot-be-drained-without-etcd.md)
- [Drains that had left no etcd member put new ones on every host](drains-put-etcd-on-solvers-hosts.md)
- [Dropped locks started each rank twice](dropped-locks-start-each-rank-twice.md)
- [Hosts that brought only ranks left etcd on one host](hosts-with-only-ranks-leave-etcd-on-one.md)
- [Lowering `etcd_members` stalled a study that was up](fewer-etcd-members-stall-running-study.md)
- [Lowering `ranks` left them all on one host](fewer-ranks-are-all-on-one-host.md)
- [Lowering `server.ranks` does not begin a study that waits for its first ranks](lowering-ranks-does-not-begin-a-study.md)
- [Ranks stayed after a start that did not wait](ranks-stay-after-start-that-does-not-wait.md)
- [Ranks that joined a study of one rank brought no second copy](ranks-that-join-bring-no-second-copy.md)
- [Ranks were moved to hosts that could not see their data](ranks-are-moved-away-from-their-data.md)
- [Resuming on more hosts gave them no ranks](resuming-on-more-hosts-gives-them-no-ranks.md)
- [The drain of a rank that had yet to join failed other requests](early-drain-fails-the-status.md)
- [The slower of two starts stopped the study, or replaced it](slower-of-two-starts-stops-the-study.md)
- [The supervisor of a host without servers stayed dead](a-solver-hosts-supervisor-stays-dead.md)
- [Three hosts with the default `ranks` stop when one is lost](three-hosts-stop-when-one-is-lost.md)
- [Two drains at once left too few ranks](two-drains-leave-too-few-ranks.md)
- [Two hosts that were cut apart drained each other](two-hosts-drain-each-other.md)
- [Two of three hosts that died together could not be drained](two-dead-hosts-cannot-be-drained.md)
- [Where locks were local to each machine, a reader destroyed a running study](local-locks-let-reader-start-ranks-again.md)
- [With one replica, a drain left only a damaged ledger](drain-with-one-replica-keeps-the-damaged-ledger.md)
- [Without its lock files, a study could not resume on other hosts](purged-locks-hide-which-hosts-share.md)

## Backups, copies and restores

- [`quorra restore` deleted the invitation that it was given](restore-deletes-its-invitation.md)
- [`quorra restore` did not help after the data's disk was rolled back](restore-does-not-help-after-rollback.md)
- [`restore --gathered` took the original's data through links](gathered-copy-takes-linked-data.md)
- [A backup was refused if it was put back into the ranks' old folders](backup-put-into-old-folders-is-refused.md)
- [A directory that went back took its high-water mark along](an-old-directory-takes-its-mark-along.md)
- [A forced restore refused the newer data](a-forced-restore-refuses-newer-data.md)
- [A host from before the study grew took the whole study back](host-from-before-study-grew-takes-it-back.md)
- [A host that went back to when it was alone served before it had listened](host-that-was-alone-serves-before-it-listens.md)
- [A host without ranks retired the ranks of a restored study](host-without-ranks-ruins-restore.md)
- [A look at `D.old` took the restored study's data](study-moved-aside-takes-restored-data.md)
- [A lost attempt's dead ends broke a backup](lost-attempts-dead-ends-break-a-backup.md)
- [A rank that missed a restore went unnoticed, if it had been killed or had lost its stamp](missed-restore-of-live-backup-goes-unnoticed.md)
- [A restore that was killed at its last step could not be repeated](killed-restore-cannot-be-repeated.md)
- [A restore with `--data-dir` could not be repeated beside its original](killed-restore-takes-its-data-for-the-originals.md)
- [A restore with an old invitation took the original's ranks](restore-with-an-old-invitation-takes-the-originals-ranks.md)
- [A restored copy of hard links overwrote its original's kept values](copy-of-hard-links-writes-into-its-original.md)
- [A restored copy took the data of an original that had been renamed](restored-copy-takes-renamed-originals-data.md)
- [A restored copy took the data of an original that it could not find](copy-takes-data-of-original-it-cannot-find.md)
- [A solver that is given a copy counts in the original](a-solver-given-a-copy-counts-in-the-original.md)
- [A study that was moved while it ran serves without acknowledged runs](a-study-moved-while-it-ran-serves-without-runs.md)
- [After a rollback the study waited for a retired rank, which nothing could start](retired-rank-is-needed-after-rollback.md)
- [An empty study begins where one was lost, and a rollback passes without a home](an-empty-study-begins-where-one-was-lost.md)
- [One host that missed a restore undid it, or ruined it](host-that-missed-restore-ruins-it.md)
- [One host whose backup was not put back ruined a restore](forgotten-host-ruins-restore.md)
- [One host's later backup ruined a restore](later-backup-of-one-host-ruins-restore.md)
- [Ranks that were added after a backup did not find their data](later-ranks-lose-their-folder-in-restore.md)
- [The guide's restore set back every study on the same disk](guides-restore-sets-back-other-studies.md)
- [Two restores of one backup shared their terms](two-restores-of-one-backup-share-their-terms.md)

## The study file, its tables and its edits

- [`quorra extend` passed over corrected spare rows](extend-passes-over-corrected-rows.md)
- [`quorra reweight` failed just as `quorra run` ended](reweight-as-a-run-ends.md)
- [`quorra run` was refused for an edit that its host had missed](a-run-is-refused-for-an-edit-that-its-host-missed.md)
- [`reweight` and `extend` edited by rules of their own](reweight-and-extend-edit-by-other-rules.md)
- [A C++ solver stopped reading at a column of weights](a-stream-stops-at-a-column-of-weights.md)
- [A count that the servers had refused could not be lowered](refused-count-cannot-be-lowered.md)
- [A derived time is labelled with other units](a-derived-time-is-labelled-with-other-units.md)
- [A file that had been brought up to date undid a later edit](a-copied-revision-undoes-a-later-edit.md)
- [A host that had missed an edit put the old table back, and relabelled counted runs](host-that-missed-an-edit-relabels-counted-runs.md)
- [A host that is off during an edit keeps its old maps](a-host-that-is-off-keeps-old-maps.md)
- [A launcher of your own got altered parameters](outside-launcher-gets-altered-parameters.md)
- [A longer table was refused on any host but the leader's](longer-table-is-refused-on-other-hosts.md)
- [A new reserved name locks a stored study](a-new-reserved-name-locks-a-stored-study.md)
- [A new study deleted the user's files](new-study-deletes-users-files.md)
- [A parameter that was a number became a path](number-becomes-a-path.md)
- [A placeholder reaches the solver unfilled](placeholder-passes-if-another-is-filled.md)
- [A plus sign made a column text](plus-sign-makes-text.md)
- [A refused edit drained a rank, or overwrote the user's table](refused-edit-has-effects.md)
- [A refused extension at a count of `stop_at` restarted the launcher for ever](refused-extension-restarts-the-launcher.md)
- [A run's parameter is text in some rows](a-runs-parameter-is-text-in-some-rows.md)
- [A sorted table of weights without ids gave runs each other's rates](weights-without-ids-change-places.md)
- [A start on a host that had missed an edit brought the old settings back](stale-start-brings-old-settings-back.md)
- [A start with an untouched file undid another host's edit](untouched-file-undoes-an-edit.md)
- [A study file on an old disk undid its own edit](a-file-on-an-old-disk-undoes-its-own-edit.md)
- [A study that was extended past 1,048,576 runs could never be opened again](extension-beyond-what-clients-read.md)
- [A study with over 64 gauges could not raise `runs.count`](gauges-keep-a-study-from-growing.md)
- [A table of weights is part of the model](weights-table-is-part-of-the-model.md)
- [A table passed on `NaN`, and made 1.2 of `1,200`](a-table-passes-on-nan-and-thousands.md)
- [A table with weights reached solvers in another form](a-weighted-table-reaches-solvers-in-another-form.md)
- [A template that was not stored was run](template-that-was-not-stored-is-run.md)
- [After a restore or a drain, an untouched file undid an edit](restore-or-drain-forgets-what-was-given.md)
- [After an upgrade, a repeated command undid another host's edit](a-repeated-command-undoes-an-edit-after-an-upgrade.md)
- [An earlier edit of the study file undid `quorra concurrency`](earlier-edit-undoes-quorra-concurrency.md)
- [An edit of `[time]` mixed two times in one map](edited-times-mix-two-times-in-a-map.md)
- [An edit of `server.etcd` stopped a running study, or elected two leaders](edit-of-etcd-elects-two-leaders.md)
- [An edit of a rate that the solver had used only reweighted the maps](an-edit-of-a-used-rate-only-reweighted.md)
- [An edit of the mesh turned the later rasters over](edit-of-the-mesh-turns-later-rasters-over.md)
- [An edit of the times or the mesh moved runs that had counted](edit-moves-counted-runs.md)
- [An edit of the times relabelled runs that were fed, or were in flight](edited-times-relabel-fed-and-first-runs.md)
- [An edit replaced a report that the user wrote](an-edit-replaces-the-users-report.md)
- [An edit that a host confirmed on its old disk was dropped in silence](edit-on-an-old-disk-is-dropped-in-silence.md)
- [An empty value shifted the rows of a table](empty-value-shifts-the-rows-of-a-table.md)
- [An extension needed the file of weights](an-extension-needs-the-file-of-weights.md)
- [An old table relabelled counted runs while the other hosts' supervisors were paused](stale-table-wins-while-supervisors-are-paused.md)
- [An untouched file brought back an edit that another host had undone](an-untouched-file-brings-back-a-missed-edit.md)
- [An upgrade lost the last edit, if its hosts were off](an-upgrade-loses-the-edit-of-a-host-that-is-off.md)
- [Drawn parameters followed a table's pattern](drawn-parameters-follow-tables-pattern.md)
- [Fractions for percentiles cost a whole study](fractions-are-taken-for-percentiles.md)
- [One odd value in a table kept the maps from opening](odd-value-in-table-breaks-quorra-open.md)
- [Opening a study does not warn of edited weights](unread-weights-in-silence.md)
- [Rates in `design.table` passed for inputs](weights-pass-for-inputs.md)
- [Running servers reported a table's old rows](running-servers-report-old-rows-of-table.md)
- [The rows of a start that had failed could not be corrected](failed-start-fixes-its-rows.md)
- [The rows of runs that `quorra extend` added could be edited](rows-added-by-extend-can-be-edited.md)
- [The study file's settings were taken for applied when they were not](settings-of-the-study-file-are-not-applied.md)
- [Timeouts shorter than a heartbeat were accepted](short-silence-timeout-fails-healthy-runs.md)
- [With `--dir .`, edits reached the study unchecked](edits-in-studys-directory-go-unchecked.md)

## Meshes

- [`cell_z` was silently 0 on a mesh without z](cell-z-is-silently-zero.md)
- [`mesh.file` refused VTK files that the feed reads](mesh-file-refuses-vtk-files-that-the-feed-reads.md)
- [A cell on the date line lay at Greenwich](longitudes-across-a-seam.md)
- [A gauge in the bend of a poly-line landed on the line](a-gauge-in-a-bend-lands-on-the-line.md)
- [A grid across the date line had cells round the world](a-grid-across-the-date-line-had-cells-round-the-world.md)
- [A mesh in radians was taken for degrees](radians-are-taken-for-degrees.md)
- [A mesh round the globe was drawn with streaks](a-global-mesh-is-drawn-with-streaks.md)
- [A wall that was numbered differently entered the maps](places-numbering-is-not-checked.md)
- [Dummy centres made volumes a thousand times too large](dummy-centres-stretch-a-mesh.md)
- [Longitudes that wrap rotated a raster](longitudes-that-wrap-rotate-a-raster.md)

## The solver's library

- [`abandon` in a signal handler crashed Python](abandon-in-signal-handler-crashes-python.md)
- [`abandon` in a signal handler hung](abandon-in-a-signal-handler-hangs.md)
- [`finish` spun for ever after `MPI.Finalize()`](finish-spins-after-mpi-finalize.md)
- [`finish` waited in silence for descriptors](finish-waits-in-silence-for-descriptors.md)
- [`quorra_abandon` in a signal handler crashed a solver in C](abandon-in-signal-handler-crashes-c.md)
- [A `missing_value` of 1e20 counted as data](rounded-missing-value-counts-as-data.md)
- [A `return` or an exception makes a short run](a-return-or-an-exception-makes-a-short-run.md)
- [A coarse field that is sent by time vouches for a cut run](a-coarse-field-by-time-vouches-for-a-cut-run.md)
- [A cut run passes for having reached its end](a-cut-run-passes-for-having-reached-its-end.md)
- [A field that was never sent is filled in](an-unsent-field-is-filled-in.md)
- [A footprint that was one cell off counted](a-shifted-footprint-counts.md)
- [A forked child hung in `abandon`](a-forked-child-hangs-in-abandon.md)
- [A forked child hung in `attach`, or in a read](a-fork-copies-held-locks.md)
- [A Fortran array's row was sent with its neighbours' values](fortran-row-is-sent-with-its-neighbours.md)
- [A Fortran solver's cell ids were read with their neighbours](fortran-ids-are-read-with-their-neighbours.md)
- [A netCDF4 variable arrives changed](a-netcdf4-variable-arrives-changed.md)
- [A peak holds an unrelated field to the run's end](a-peak-holds-an-unrelated-field-to-the-end.md)
- [A run cannot end before a field's first step](a-run-cannot-end-before-a-fields-first-step.md)
- [A run of many steps took ten times its `client_memory`](many-steps-exceed-client-memory.md)
- [A run that sends by time showed 100% too soon](progress-by-time-is-full-too-soon.md)
- [A run's parameters went round the relay, and a replay lacked them](parameters-go-round-the-relay.md)
- [A signal before `attach` makes a short run](a-signal-before-attach-makes-a-short-run.md)
- [A signal handler could write to a closed descriptor](signal-handler-writes-to-a-closed-descriptor.md)
- [A signal handler on a later MPI rank could not abandon during finish](abandon-on-a-later-rank-during-finish.md)
- [A signal handler that raised deadlocked the ranks](raising-signal-handler-deadlocks-ranks.md)
- [A signal stopped a save, or hung a fork](signals-during-a-call.md)
- [A signal that no wrapper sees makes a short run](a-signal-that-no-wrapper-sees-makes-a-short-run.md)
- [A solver of another release waits for an hour](a-solver-of-another-release-waits-for-an-hour.md)
- [A solver that exited with its attempt open could die of SIGSEGV](exit-with-open-attempt-crashes-solver.md)
- [A solver that traps inexact results dies](a-solver-that-traps-inexact-results-dies.md)
- [A step gets the sample of another time](a-step-gets-the-sample-of-another-time.md)
- [An attempt that a signal handler abandoned during `finish` stayed open](abandon-during-finish-tells-nobody.md)
- [An expression with a peak loses a short run's last map](an-expression-with-a-peak-loses-a-short-runs-last-map.md)
- [C++ sent a strided view as if it were packed](cpp-sends-a-strided-view-as-packed.md)
- [Fields in other units need not stop together](fields-in-other-units-need-not-stop-together.md)
- [One rank read the times alone](one-rank-reads-the-times-alone.md)
- [Python takes a transposed or packed array](python-takes-a-transposed-or-packed-array.md)
- [Short of memory, `attach` aborted, or left the other ranks waiting](short-memory-aborts-or-hangs-attach.md)
- [The Python library replaced compiled code's signal handlers](python-library-replaces-signal-handlers.md)
- [Undecoded unsigned bytes were sent as signed](unsigned-bytes-were-sent-as-signed.md)

## OpenFOAM

- [`-postProcess` made a steady OpenFOAM run that had crashed count](post-processing-counts-run-that-crashed.md)
- [`mustConverge` took any early stop for convergence](mustconverge-takes-any-stop-for-convergence.md)
- [A stale OpenFOAM field passes for a constant](a-stale-openfoam-field-passes-for-a-constant.md)
- [A time that OpenFOAM missed is filled in](a-time-that-openfoam-missed-is-filled-in.md)
- [An OpenFOAM field that was made from a stale one passed as fresh](openfoam-field-made-from-a-stale-one-passes.md)
- [An unconverged steady run counts](an-unconverged-steady-run-counts.md)
- [OpenFOAM sends the state of another time](openfoam-sends-another-time.md)
- [OpenFOAM's single step was sent in the middle of the run](openfoams-single-step-is-not-the-final-state.md)
- [OpenFOAM's steps were labelled with times that they did not have](openfoams-steps-get-times-that-they-lack.md)
- [Radiation hides a stale OpenFOAM field](radiation-hides-a-stale-openfoam-field.md)

## The feed

- [`--any-mesh` changed where the values went](any-mesh-changes-where-values-go.md)
- [`--delete` removed old files that the solver had only linked](feed-deletes-old-files-behind-a-new-link.md)
- [`--ended` was ignored with `@last` and `@times`](ended-was-ignored-for-the-last-step.md)
- [`@last` took an early step from a solver in the background](last-step-is-taken-from-solver-in-background.md)
- [`@times` sent FVCOM's steps at rounded times](feed-sends-steps-at-rounded-times.md)
- [`quorra feed --delete` deleted a file that the solver had opened again](feed-deletes-a-file-that-is-open-again.md)
- [`quorra feed --delete` deleted a file's unsent steps if another field took all of its own](feed-delete-deletes-a-file-that-one-field-took-whole.md)
- [`quorra feed --delete` deleted steps that it had left out](feed-delete-deletes-steps-that-were-left-out.md)
- [`quorra feed --delete` deleted the solver's inputs](feed-delete-deletes-solvers-inputs.md)
- [`quorra feed --delete` hid that another machine was still writing](feed-deletes-what-another-machine-is-writing.md)
- [`quorra feed --delete` removed an initial state](feed-by-hand-deletes-an-initial-state.md)
- [A bed vouched for a crashed run](a-bed-vouched-for-a-crashed-run.md)
- [A constant with units let feet pass for metres](a-constant-with-units-hides-feet.md)
- [A fed solver that hung before its first file was never ended](fed-solver-that-hangs-early-is-never-ended.md)
- [A feed without a command sent another run's file](feed-afterwards-sends-another-runs-file.md)
- [A field's unread units took any array](a-fields-unread-units-took-any-array.md)
- [A file that was cut short counted](file-that-is-cut-short-is-fed.md)
- [A forecast's start was taken for its step's time](a-forecasts-start-was-taken-for-its-steps-time.md)
- [A grid's pieces with halos were refused](grids-pieces-with-halos-are-refused.md)
- [A link that the solver made evaded the feed's reservation](link-evades-the-feeds-reservation.md)
- [A lone text file that was cut in its last number counted](a-lone-text-file-is-cut-in-its-last-number.md)
- [A mesh that moves was mapped where it began](a-mesh-that-moves-was-mapped-where-it-began.md)
- [A NetCDF grid was fed upside down, and not checked](netcdf-grid-is-fed-upside-down.md)
- [A packed integer was taken for the field's fill value](packed-integer-is-taken-for-the-fill-value.md)
- [A path that all the runs shared passed for one run's own](shared-path-passes-for-a-runs-own.md)
- [A raster that had only its bounds was mapped upside down](a-raster-with-only-bounds-is-upside-down.md)
- [A run counted with the arrays of one that came and went](a-quick-run-supplies-anothers-arrays.md)
- [A run that was fed `@times` could begin at any time](a-run-fed-by-time-may-begin-anywhere.md)
- [A script that trapped its job's signal fed a cut run](a-trapped-signal-lets-a-cut-run-be-fed.md)
- [A second mount of NFS kept the last run's files](a-second-mount-keeps-the-last-runs-files.md)
- [A SELAFIN frame that was written again counted with its old values](rewritten-selafin-frame-keeps-its-old-values.md)
- [A stated start moved only a run's first files](a-stated-start-moves-only-the-first-files.md)
- [A template's old output completed a run that had stopped early](templates-old-output-completes-a-run.md)
- [A temporary folder's random name passed for a run's number](temporary-name-passes-for-a-runs-number.md)
- [An earlier job's end text counted once its listing was trimmed](a-trimmed-listing-ends-a-later-job.md)
- [An early field made the feed's healthy run time out](an-early-field-starts-the-step-timeout.md)
- [An HDF5 virtual dataset counted with zeros](virtual-dataset-is-read-as-zeros.md)
- [An XDMF Function hides an infinity, and computes with a fill value](an-xdmf-function-computes-with-marks.md)
- [Brackets, a colon or Latin-1 in a folder's name failed every fed run](feed-misreads-a-folders-name.md)
- [By hand, `quorra feed --delete` removed the solver's terrain](feed-by-hand-deletes-the-terrain.md)
- [Feet over metres passed for a pure number](feet-over-metres-was-a-pure-number.md)
- [Feet were mapped as metres](feet-are-mapped-as-metres.md)
- [Files named by a minute that wraps were sent out of order](feed-takes-a-wrapping-count-for-a-shuffled-copy.md)
- [Files named like `dam2d-0001.vtu` were fed in reverse](numbered-files-are-fed-in-reverse.md)
- [Fill values and packed integers in HDF5 counted as data](hdf5-fill-values-and-packing-are-ignored.md)
- [If SIGCHLD was ignored, a fed solver that crashed counted](crash-goes-unseen-if-sigchld-is-ignored.md)
- [Old files in a run's own scratch folder counted](old-files-in-scratch-complete-a-run.md)
- [One array's NaN hid another's infinity](one-arrays-nan-hid-anothers-infinity.md)
- [One Fortran exponent shifted the cells of a VTK file in text](fortran-exponent-shifts-cells-of-text-vtk.md)
- [Only one array of an expression was placed](only-one-array-of-an-expression-is-placed.md)
- [Only one field's files were checked against the mesh](only-one-fields-files-are-checked-for-mesh.md)
- [Packed numbers were half unpacked](packed-numbers-were-half-unpacked.md)
- [Pieces of an earlier attempt were fed as this one's](earlier-attempts-pieces-are-fed.md)
- [Rain that was given by its mass could not be converted](rain-by-mass-cannot-be-converted.md)
- [Respelling numbers renamed an array of VTK's](respelt-numbers-rename-a-vtk-array.md)
- [Runs fed each other's output](runs-feed-each-others-output.md)
- [Runs whose times had no units, and differed by a factor, shared a map](runs-with-other-bare-times-share-a-map.md)
- [Steps that were never written count as zeros](unwritten-steps-count-as-zeros.md)
- [The feed computed with a dry mark](the-feed-computed-with-a-dry-mark.md)
- [The feed did not follow coordinates that lay beside an array](coordinates-beside-an-array-are-not-followed.md)
- [The feed passed over meshes and times that it did not know](feed-passes-over-meshes-that-it-does-not-know.md)
- [The feed refused `--ended` in the run's own restart folder](feed-refuses-a-listing-in-the-restart-folder.md)
- [The feed refused a run's own temporary folder, and a loop with a pipe](feed-refuses-a-runs-own-temporary-folder.md)
- [The feed refused a shell's jobs that each used `mktemp`, and a pool with one task](feed-refuses-jobs-that-each-use-mktemp.md)
- [The feed refused sound files of weather and surge models](the-feed-refused-sound-files-of-weather-and-surge-models.md)
- [The feed refused three sound scripts, and forgot a refusal](feed-refuses-sound-scripts-and-forgets-a-refusal.md)
- [The feed respelt a name that ended in `Inf`](feed-respells-a-name-that-ends-in-inf.md)
- [The feed sent the first of a VTK file's times as its last](feed-sends-first-of-a-vtk-files-times.md)
- [The feed took `0p5` to come before `0p25`](feed-reads-0p25-as-two-counts.md)
- [The feed took an infinity for a dry cell, or for a time](feed-mishandles-infinities.md)
- [The feed took other labels for units, and missed some units](feed-misreads-the-labels-of-units.md)
- [The feed took percentages for fractions, and refused equal units](the-feed-knew-too-few-kinds-of-units.md)
- [The feed took units that only resembled the field's](the-feed-took-units-that-only-resembled-the-fields.md)
- [The feed waited for ever after its solver had exited](feed-waits-for-ever-after-its-solver.md)
- [The feed's check of the times was silently off](feeds-check-of-times-is-silently-off.md)
- [The feed's own look at a folder passed for the solver's](feeds-own-look-passes-for-the-solvers.md)
- [The feed's wildcard passes over a folder that has an unnamed file](a-wildcard-passes-over-a-watched-folder.md)
- [The length of a vector of fill values counted as data](vector-of-fill-values-counts-as-data.md)
- [The time of a HEC-RAS peak counted as its level](the-time-of-a-peak-counts-as-its-level.md)
- [Unread units were compared as one word](unread-units-were-compared-as-one-word.md)
- [VTK files with a blanked cell, or with NaN in legacy text, were refused](vtk-files-with-dry-cells-are-refused.md)
- [VTK's pieces were not held to their parallel file](vtk-pieces-are-not-held-to-their-parallel-file.md)
- [What were not an array's coordinates shuffled it](false-coordinates-shuffle-an-array.md)
- [With `--ids`, a stale halo replaced its owner's value](stale-halo-replaces-its-owners-value.md)
- [XMDF's null value counted as a depth](a-null-value-counts-as-a-depth.md)

## Importing runs

- [`Study.map` missed a change of its function](a-study-misses-a-change-of-its-function.md)
- [An import and a `Study` wrote in a directory before they checked it](an-import-writes-in-a-strangers-directory.md)
- [An import counted a file again that was saved under another name](an-import-counts-a-file-that-was-saved-again.md)
- [An import guessed which run a file was](an-import-guesses-which-run-a-file-is.md)
- [An import or a `Study` undid edits of the study, and forgot how it was made](an-import-undoes-edits-of-the-study.md)
- [An import took a solver's run for its file](an-import-takes-a-solvers-run-for-its-file.md)
- [One damaged file hung or crashed an import, and ordinary files and pools were refused](one-damaged-file-stops-an-import.md)
- [Runs in other units, datums, times or lengths went into one map](imported-runs-disagree-in-units-and-times.md)

## The launcher and batch systems

- [`quorra cancel` of over 1,000 runs cancelled none](cancel-takes-only-a-thousand-runs.md)
- [`quorra run` exited with 0 though runs were missing](run-exits-with-0-after-late-extension.md)
- [A batch job that was killed stopped the study](killed-batch-job-stops-study.md)
- [A batch job that was suspended stopped the study](suspended-batch-job-stops-study.md)
- [A dead launcher's claim held the study for ever](dead-launchers-claim-is-held-for-ever.md)
- [A dead machine's clock keeps the next job out](a-dead-machines-clock-keeps-the-next-job-out.md)
- [A fault of the solver's disk cost an attempt](a-solvers-disk-fault-costs-an-attempt.md)
- [A full node runs out of inotify](a-full-node-runs-out-of-inotify.md)
- [A job beyond a limit was submitted for ever](a-limit-at-submission-was-retried-for-ever.md)
- [A job that was pre-empted while no launcher ran was blamed](job-struck-while-no-launcher-ran-is-blamed.md)
- [A job with `--export=NONE` never began its study](a-jobs-export-none-reached-the-steps.md)
- [A killed `quorra run` left its solvers running if its lock had been deleted](jobs-outlive-run-whose-lock-was-deleted.md)
- [A launcher that returns from a cut gives up its successor's runs](a-launcher-gives-up-its-successors-runs.md)
- [A packed run hangs after its job is suspended and resumed](a-step-sleeps-after-a-suspension.md)
- [A partial run is forgotten by the next launcher](a-partial-run-is-forgotten-by-the-next-launcher.md)
- [A pause counts if the solver names its own folder](a-pause-counts-if-the-solver-names-its-folder.md)
- [A queued job's claim was taken over as the leader changed](new-leader-lets-queued-jobs-claim-lapse.md)
- [A queued job's claim was taken over, and dead claims could hold every place](queued-jobs-claim-is-taken-over.md)
- [A resumed job passes for killed](a-resumed-job-passes-for-killed.md)
- [A run could be excused without limit](run-is-excused-without-limit.md)
- [A run that killed its node was retried for ever](run-that-kills-its-node-is-retried-for-ever.md)
- [A second `quorra run` on another host made healthy runs fail](second-quorra-run-fails-healthy-runs.md)
- [A Slurm study that could not start waited in silence](slurm-study-that-cannot-start-is-silent.md)
- [A stop forgot the jobs that it could not cancel](stop-forgets-jobs-that-it-could-not-cancel.md)
- [A stop takes completed jobs for killed](a-stop-takes-completed-jobs-for-killed.md)
- [After one job was suspended, no later job started a run](no-run-starts-after-a-suspension.md)
- [Allocations together started one run too many](allocations-start-one-run-too-many.md)
- [An adopted job's daemon passes for its solver](an-adopted-jobs-daemon-passes-for-its-solver.md)
- [An allocation that outlived a killed `quorra run` launched the old study](further-allocation-launches-the-old-study.md)
- [An unbuffered run was blamed if its job's time ran out in an outage](unbuffered-run-is-blamed-for-outage.md)
- [Cancellations and interruptions were charged to runs](cancellations-are-charged-to-runs.md)
- [Cancelling ten runs stopped the study](cancelling-ten-runs-stops-study.md)
- [Failed attempts fill the disk, and the launcher dies of it](failed-attempts-fill-the-disk.md)
- [Faults of the takeover](faults-of-the-takeover.md)
- [Finished runs were blamed for waiting for disk room](runs-are-blamed-for-waiting-for-disk-room.md)
- [Further allocations left a study that was resuming](allocations-leave-study-that-is-resuming.md)
- [Jobs are started that cannot reach the servers](jobs-cannot-reach-the-servers.md)
- [Looking at a killed study ended all its jobs](reading-killed-study-ends-its-jobs.md)
- [Many stops by `pkill` failed a healthy run](many-stops-fail-a-healthy-run.md)
- [No study finished under Slurm 23.02 or later](no-study-finishes-under-current-slurm.md)
- [One failed look at a lock ended every running simulation](one-failed-look-at-lock-kills-every-job.md)
- [One failed work directory ended the study](one-failed-work-directory-ends-study.md)
- [One sick node failed half of a study](one-sick-node-fails-many-runs.md)
- [Packed runs were given GPUs that their job did not have](packed-runs-get-gpus-that-their-job-lacks.md)
- [Retried runs that failed again blocked the rest](retried-runs-that-fail-again-block-rest.md)
- [Runs that died with their launcher's host were blamed](runs-that-die-with-their-launchers-host-are-blamed.md)
- [Runs were blamed for waiting on the servers](runs-are-blamed-for-waiting-on-servers.md)
- [Several launchers exceeded `concurrency`](concurrency-is-exceeded.md)
- [The cluster's faults counted against Slurm jobs](faults-of-cluster-count-against-slurm-runs.md)
- [The report took a fed solver's computing for its start](the-report-took-a-fed-solvers-computing-for-its-start.md)
- [The submit folder is taken for the study file's](submit-folder-is-taken-for-the-study-files.md)
- [Two living runs had one slot](two-living-runs-have-one-slot.md)
- [Users' options and scripts defeated the way that ranks are started](options-and-scripts-defeat-a-ranks-wrapper.md)
- [With `--quiet`, jobs were submitted without end](a-quiet-sbatch-named-no-job.md)
- [With `overlap = false`, another allocation took the place of a run that had not exited](allocation-takes-the-place-of-a-run-that-has-not-exited.md)

## A run's inputs and results

- [`gunzip` passes over large inputs](gunzip-passes-over-large-inputs.md)
- [`tar` was given a link by a computed path](tar-is-given-a-link-by-a-computed-path.md)
- [A `noexec` mount is blamed on the script's mode](noexec-is-blamed-on-the-scripts-mode.md)
- [A check that cannot work passes for a sound attempt](failed-check-passes-for-no-input.md)
- [A command was given the original of a template from another folder](command-gets-the-original-of-a-template.md)
- [A computed name in a package mixes two models](a-computed-name-in-a-package-mixes-two-models.md)
- [A dead end is passed over unseen](a-dead-end-is-passed-over-unseen.md)
- [A division sign makes the launcher guard `/etc`](a-division-sign-guards-the-machine.md)
- [A file beside a link that the command named was missed unseen](a-file-beside-a-named-link-was-missed-unseen.md)
- [A file in the command reaches the solver under another name](an-argument-is-rewritten.md)
- [A file that no run used stopped the study by vanishing](a-vanishing-neighbour-stops-a-study.md)
- [A flag is lost if it is made while the launcher restarts](a-flag-is-lost-as-the-launcher-restarts.md)
- [A flag that is made while the launcher restarts is lost](a-flag-is-lost-in-a-restart.md)
- [A flag that is removed while the launcher restarts stays with running attempts](a-removed-flag-outlasts-a-restart.md)
- [A folder in a crowded one takes no results after `finish`](a-crowded-folder-takes-no-results-after-finish.md)
- [A job that dies unseen has its cut files collected](a-job-that-dies-unseen-is-collected.md)
- [A kept path leads to an emptied tree](a-kept-path-leads-to-an-emptied-tree.md)
- [A large result beside a script is deleted](a-large-result-beside-a-script-is-deleted.md)
- [A late write in a crowded outside folder was lost in silence](a-late-write-in-a-crowded-folder-was-lost-in-silence.md)
- [A listed folder is a link at its own path](a-listed-folder-is-a-link-at-its-own-path.md)
- [A look at a running attempt restarts its run](a-look-restarts-a-run.md)
- [A look at a running attempt stops the study](a-look-at-an-attempt-stops-the-study.md)
- [A look hid the run's later walk](a-look-hides-the-runs-later-walk.md)
- [A map mixed two models, after a takeover, an edit or a replay](a-map-mixed-two-models.md)
- [A moved study delivers results to its old folder](moved-study-delivers-to-its-old-folder.md)
- [A namesake far above joins the model](a-namesake-far-above-joins-the-model.md)
- [A process followed its tree to the next run](a-process-follows-its-tree-to-the-next-run.md)
- [A queued job changes a restored study's input](a-queued-job-changes-a-restored-studys-input.md)
- [A run counts before its watcher has recorded what it did](a-run-counts-before-its-watcher-wakes.md)
- [A run's copy of its case was the original](copy-of-a-linked-case-is-the-original.md)
- [A run's own file stopped a job of several nodes](a-runs-own-file-stops-a-job-of-several-nodes.md)
- [A run's results are deleted or replaced](results-are-deleted-or-replaced.md)
- [A script rewrote an input that all the runs share](script-rewrites-a-shared-input.md)
- [A script that went to its own folder left its work directory](script-goes-to-its-own-folder.md)
- [A search of the work directory finds the script's neighbours](a-search-finds-the-scripts-neighbours.md)
- [A search path leads to the originals](a-search-path-leads-to-the-originals.md)
- [A socket among a run's results failed the study](a-socket-among-the-results-failed-the-study.md)
- [A solver that is still writing is killed, and its cut file is collected](a-solver-that-is-still-writing-is-killed.md)
- [A study without its `runs` folder takes another command](study-without-runs-folder-takes-another-command.md)
- [A template was copied into itself](template-is-copied-into-itself.md)
- [A trial's empty marker is given to the runs](a-trials-marker-is-given-to-runs.md)
- [A trial's empty marker reaches running attempts](a-trials-marker-reaches-running-attempts.md)
- [A trial's output is copied into a folder that is fed](a-trials-output-is-copied-for-the-feed.md)
- [A trial's output passes for a flag, and an input for a log](a-trial-passes-for-a-flag.md)
- [A worktree among the inputs leads the runs to the user's repository](a-worktree-leads-to-the-users-repository.md)
- [A write after `finish` reaches the original](a-write-after-finish-reaches-the-original.md)
- [A write to a large input that is undone at once reaches another run](an-undone-write-reaches-another-run.md)
- [An attempt's copy has another shape than the user's folder](copy-has-another-shape.md)
- [An edit of a file that came to a package during the first job mixed two models](an-edit-of-a-file-that-came-during-the-first-job.md)
- [An edit of a file that no script names mixes two models](an-edit-that-no-script-names-mixes-two-models.md)
- [An edit of a package that is used in place mixes two models](an-edit-of-a-package-mixes-two-models.md)
- [An edited script, input or table mixes two models](edited-script-mixes-two-models.md)
- [An ended attempt's inputs became links to the originals](an-ended-attempt-led-to-the-originals.md)
- [An untouched command passed for another model](an-untouched-command-passes-for-another-model.md)
- [An unused file stops the study](an-unused-file-stops-the-study.md)
- [Another study is given a run's deck, and no run the user's new input](another-study-is-given-a-runs-deck.md)
- [bindfs is taken for a walk](bindfs-is-taken-for-a-walk.md)
- [Data beside a lone module, or of a new kind, mixes two models](data-beside-a-module-mixes-two-models.md)
- [Earlier results become inputs](earlier-results-become-inputs.md)
- [Executable data passes for a program](executable-data-passes-for-a-program.md)
- [One run's result is an input to another study](one-runs-result-is-another-studys-input.md)
- [Other people's folders in /tmp stopped some studies, and slowed all](strangers-folders-stop-and-slow-a-study.md)
- [Results did not reach the user's folder, and the study ended well](results-did-not-reach-the-users-folder.md)
- [Results for the study's directory are deleted](results-for-the-studys-directory-are-deleted.md)
- [Results stay behind on older BeeGFS](results-stay-behind-on-older-beegfs.md)
- [Runs share a place that nobody asked to share](runs-share-a-place-unasked.md)
- [Runs shared a linked place that no script names](a-place-that-no-script-names-is-shared.md)
- [Runs shared an input that their command wrote](runs-share-an-input-that-their-command-writes.md)
- [The copies of inputs filled the servers' half of the disk](copies-filled-the-servers-half-of-the-disk.md)
- [The model has logs, and lacks modules](model-has-logs-and-lacks-modules.md)
- [The next study reads what a trial's run left in the case](next-study-reads-a-trials-output.md)
- [The runs share the user's git repository](the-runs-share-the-users-repository.md)
- [Two hard links to one input became two files](two-hard-links-became-two-files.md)
- [Two uses of files that leave no sign](two-uses-of-files-that-leave-no-sign.md)

## Runs that continue over several jobs

- [`--same-model` discards the saves, if no run has counted](same-model-discards-saves.md)
- [A continued job got new files beside the originals of changed ones](a-continued-job-got-half-of-a-folder.md)
- [A continued run lost its files between jobs, and counted](a-continued-run-lost-its-files-between-jobs.md)
- [A first send hides a missing `resume`](a-first-send-hides-a-missing-resume.md)
- [A job of one send need not resume](a-job-of-one-send-need-not-resume.md)
- [A later job gets an input that only the first job prepared](a-later-job-gets-an-unprepared-input.md)
- [A later job had the first job's template values, or a broken hard link](a-later-job-met-what-should-have-been-renewed.md)
- [A later job lacked a file that the first one made](a-later-job-lacks-a-file-that-the-first-made.md)
- [A later job read an edited input, and its run counted](a-later-job-read-an-edited-input-unwatched.md)
- [A preparation's log stops a continued run](a-preparations-log-stops-a-continued-run.md)
- [A repeated frame was not recognised if each job's file had its own date](feed-misses-a-frame-repeated-under-another-date.md)
- [A restored run met the notes of its later jobs](a-restored-run-met-its-later-jobs-notes.md)
- [A retry with a longer first step is refused](a-retry-with-a-longer-first-step-is-refused.md)
- [A run that finishes, and then asks to be continued, counts](a-run-that-finishes-and-asks-to-be-continued-counts.md)
- [A save keeps the steps of an attempt that missed an input](a-save-keeps-the-steps-of-an-attempt-that-missed-an-input.md)
- [An upgrade discards every save](an-upgrade-discards-every-save.md)
- [Earlier jobs' results are carried into the wrong jobs](results-are-carried-into-the-wrong-jobs.md)
- [Sound continuations begin again](sound-continuations-begin-again.md)
- [Two stops at one step fail a run](two-stops-at-one-step-fail-a-run.md)

## Reading and exporting maps

- [A damaged `maps.nc` was read as other numbers](damaged-maps-file-is-read-as-other-numbers.md)
- [A dataset that was opened before the first run ended another reader's snapshot](a-pin-of-no-runs-ends-another.md)
- [A field with `compare_with` and `sensitivity` left its study without `maps.nc`](change-and-sensitivity-cannot-be-exported.md)
- [A file of one step did not say which](a-file-of-one-step-does-not-say-which.md)
- [A finished study on local disks could not be opened](finished-study-on-local-disks-cannot-be-opened.md)
- [A GeoTIFF showed an earlier export when zoomed out](old-pyramids-show-earlier-export.md)
- [A killed export left its draft for ever](killed-export-leaves-its-draft.md)
- [A new leader ended a long export](a-new-leader-ends-a-long-export.md)
- [A pin beyond the 256th was not renewed in full](pin-beyond-256-is-not-renewed.md)
- [A pinned epoch was lost when its former holder came back on another port](former-holder-on-a-new-port.md)
- [A read outwaits its patience](read-outwaits-its-patience.md)
- [A read that only a hung rank could answer waited for ever](read-waits-for-hung-rank-for-ever.md)
- [A reader stops the servers under another](a-reader-stops-the-servers-under-another.md)
- [A reversed slice of a stopped study lacked values](reversed-slice-of-a-stopped-study-lacks-values.md)
- [A rotated quadtree in single precision got no outlines](rotated-quadtree-gets-no-outlines.md)
- [A slow export replaced the final maps](slow-export-replaces-final-maps.md)
- [A small place with many steps took many times the plan](small-place-with-many-steps-outgrows-plan.md)
- [A snapshot was lost when its shards moved twice and nobody read](snapshot-is-lost-when-shards-move-twice-unread.md)
- [A snapshot whose copies were all damaged gave 503 without end](a-damaged-snapshot-never-expires.md)
- [A socket was still watched after libcurl had closed it](closed-socket-was-still-watched.md)
- [A stopped study's dataset mixed two epochs](stopped-studys-dataset-mixes-two-epochs.md)
- [A text in a condition was read as the parameter of that name](a-text-in-a-condition-is-read-as-a-parameter.md)
- [A third `quorra.open` of a finished study killed Python](third-open-of-a-finished-study-kills-python.md)
- [After a power cut, an epoch that was gone gave 503 without end](torn-log-keeps-a-gone-epoch-waiting.md)
- [All outlines were held in memory](outlines-are-held-in-memory.md)
- [An annual rate at an unlisted threshold looked exact](a-rate-looks-exact.md)
- [An archive was believed, and long texts overflowed the stack](an-archive-was-believed.md)
- [An earlier release's maps pass for current](maps-of-an-earlier-release.md)
- [An ended study did not open while a shard was down](ended-study-does-not-open-with-a-shard-down.md)
- [An export crashed if its close failed](export-crashes-if-its-close-fails.md)
- [An export during a failover was refused as "in use"](export-during-a-failover-is-refused.md)
- [An export for ParaView overwrote the user's HDF5 file](export-overwrites-file-beside-it.md)
- [An export of nodes without cells crashed](export-of-nodes-without-cells-crashes.md)
- [An export of one field replaces the study's maps](one-field-replaces-the-maps.md)
- [An export replaced the user's own file](an-export-replaces-the-users-file.md)
- [An export to `a.xdmf` changed the maps of `a.xmf`](xmf-and-xdmf-share-their-arrays.md)
- [An export waited a minute for data that had gone](an-export-waits-for-data-that-has-gone.md)
- [An export waited for servers that had been stopped](export-waits-for-servers-that-have-stopped.md)
- [An export was read with parts of the one before, or destroyed it](export-is-mixed-with-the-one-before.md)
- [An extended pilot said that it kept its values](an-extended-pilot-claimed-to-keep-its-values.md)
- [An idle dataset brought back a study that was being deleted](an-idle-dataset-brings-back-a-deleted-study.md)
- [An old study computed with its dry mark, in silence](an-old-dry-mark-counted-in-silence.md)
- [An open dataset expired as soon as ranks joined](snapshot-expires-when-ranks-join.md)
- [An open dataset outlives an edit](open-dataset-outlives-an-edit.md)
- [An open dataset read another threshold's map](open-dataset-reads-another-threshold.md)
- [An XDMF export moved a folder of its name away](xdmf-export-moves-a-folder.md)
- [An XDMF export with a colon in its name could not be read](xdmf-with-a-colon-cannot-be-read.md)
- [Choosing runs of a stopped study raised IndexError for text](choosing-runs-with-text-raises.md)
- [Files for a GIS misstated bounds, indices, areas and places](gis-files-misstate-their-maps.md)
- [Kept values came in the order of counting](kept-values-came-in-the-order-of-counting.md)
- [Kept values were overlooked, and a live dataset lacked its model](labels-that-ignore-kept-values.md)
- [Live maps repeated the stated error, and hid that it was broken](live-maps-hide-broken-stated-error.md)
- [Old maps pass for current after an edit on another host](maps-compared-with-a-cache.md)
- [Python could not read a gauge with the largest double](gauge-with-the-largest-double.md)
- [QGIS could not open a file with a field called direction](qgis-could-not-open-a-direction.md)
- [QGIS took most time units for hours](qgis-takes-other-time-units-for-hours.md)
- [Return levels lack events, and no file says so](return-levels-lack-events-in-silence.md)
- [Rows and parts of a user's layer were lost](rows-of-a-layer-are-lost.md)
- [Solids in NetCDF and HDF5 were flattened](solids-in-netcdf-were-flattened.md)
- [The 257th pin ended the first](pins-beyond-256-are-dropped.md)
- [The final maps miss an edit](final-maps-miss-an-edit.md)
- [The nearest run could flood other ground than the map](nearest-ignores-which-cells-are-wet.md)
- [The report names the wrong withdrawn runs](report-names-former-withdrawals.md)
- [Threads that read a dataset crashed Python when the study stopped](threads-crash-python-when-the-study-stops.md)
- [Times with a date made the maps unreadable](times-with-date-make-maps-unreadable.md)
- [What an earlier release made was not called that](another-versions-invitation-is-called-incomplete.md)
- [Withdrawn runs stayed in the results, in silence](withdrawn-runs-stayed-in-silence.md)
- [Without the right table, whole maps could not be exported](lost-table-keeps-maps-from-being-exported.md)
- [Years, ids, datums, areas and longitudes were misread](labels-and-places-are-misread.md)

## The live page

- [A link to a large map opened with other colours](a-link-opens-with-other-colours.md)
- [A proxy spoilt the page's signatures](a-proxy-spoils-the-pages-signatures.md)
- [A saved map drew the greatest change like none, and lost its caveats](a-saved-map-draws-the-greatest-change-like-none.md)
- [The page counted withdrawn runs](page-counts-withdrawn-runs.md)
- [The page drew a chance as zero](page-draws-chance-as-zero.md)
- [The page drew a dry mark as a level](page-draws-a-dry-mark-as-a-level.md)
- [The page kept quiet about what it could not show](page-keeps-quiet-about-what-it-drops.md)
- [The page kept the manifest of the former weights](page-keeps-the-manifest-of-other-weights.md)
- [The page said "never" at a cell that every run flooded](page-calls-an-unlimited-error-never.md)
- [The page wrote return levels more coarsely than their stated error](return-levels-are-written-too-coarsely.md)
- [The page's *Change* said "never" where the water now arrives](change-says-never-where-water-now-arrives.md)
- [The page's manifest, captions and bounds were not its map's](page-tells-of-other-scenarios.md)

## Security

- [A coordinator accepted the study's secret over plain HTTP](secret-is-accepted-over-plain-http.md)
- [A copy of a study that was opened to one group was open to another](copy-of-opened-study-is-open-to-another-group.md)
- [A host signed in a stranger's folder](host-signs-in-a-strangers-folder.md)
- [A linked folder of an opened study was open to another group](linked-folder-is-open-to-another-group.md)
- [A lone copy of the program runs a stranger's module](a-lone-copy-runs-a-strangers-module.md)
- [A node wrote its lock's note into any file of the owner's](node-locks-a-strangers-file.md)
- [A replay's folder had copies of the project's other files](a-replay-kept-the-projects-other-files.md)
- [A request for no cells in JSON escaped the limit on memory](empty-selection-escapes-memory-limit.md)
- [A shared primary group was taken for a private one](shared-primary-group-is-taken-for-private.md)
- [A start that was refused had already opened the study to a group](refused-start-opens-study-to-group.md)
- [A stranger at the path that a study had left could keep it from starting](stranger-takes-path-that-study-has-left.md)
- [A stranger could take a live node's port on the host's other address](hosts-other-address-is-left-free.md)
- [A stranger could take over a link, and run commands as the study's owner](relay-takes-over-authenticated-link.md)
- [A stranger's file replaced a program](strangers-file-replaces-program.md)
- [A stranger's folder in a `--data-dir` was used](strangers-folder-in-data-dir-is-used.md)
- [A stranger's handshakes with etcd's ports unseated the leader](strangers-handshakes-unseat-leader.md)
- [A stranger's link redirected a linked folder](strangers-link-redirects-linked-folder.md)
- [A stranger's trickling handshakes could starve other callers of etcd](trickling-handshakes-starve-callers-of-etcd.md)
- [A study that had been made readable let strangers take its locks](readable-study-lets-strangers-take-its-locks.md)
- [A viewer could cut off an owner who had asked a standby](viewer-cuts-off-owner-through-standby.md)
- [A viewer could cut the owner's connections](viewer-displaces-the-owners-connections.md)
- [A viewer's abandoned requests piled up without limit](abandoned-requests-pile-up.md)
- [An inherited access list showed the secret](inherited-access-lists-are-kept.md)
- [Another user reaches an attempt's files](strangers-reach-an-attempts-files.md)
- [Mode 2750 was taken for consent](mode-2750-is-taken-for-opened-to-group.md)
- [One connection without a credential filled a coordinator's memory](endless-headers-fill-coordinators-memory.md)
- [One TLS handshake from a stranger crashed etcd](one-tls-handshake-crashes-etcd.md)
- [One viewer could shut all other viewers out](one-viewer-shuts-out-the-others.md)
- [Running servers close a study that is opened to a group](running-servers-close-an-opened-study.md)
- [Short lists of a wide table outgrew the budget for answers](short-lists-of-a-wide-table.md)
- [Silent connections shut etcd's client port for good](silent-connections-shut-etcds-port.md)
- [The built program loaded libraries from the current folder](libraries-are-loaded-from-current-folder.md)
- [The feed read a stranger's piece, and a stranger's settings](feed-reads-a-strangers-piece.md)
- [The ranks of a packed script had their login's umask](a-scripts-ranks-have-their-logins-umask.md)
- [The viewer's token, the maps and results are open to other users](the-token-and-the-maps-reach-other-users.md)
- [Under a default access list, others can write where results are set aside](replaced-results-are-open-to-others.md)
- [Whoever could write a folder above a study could run commands as its owner](study-is-exchanged-after-its-check.md)
- [Whoever took a dead coordinator's port got an open page's token](a-stranger-on-a-port-gets-the-pages-token.md)

## Building and testing

- [A planted bug needed a rare seed](planted-bug-needs-a-rare-seed.md)
- [Four waits that were never explained](unexplained-waits.md)
- [No bundle could be made while a library was preloaded](bundle-fails-under-a-preloaded-library.md)
- [Seeds of wider simulated shapes failed](wider-simulated-shapes-failed.md)
- [Tests passed if a command failed](tests-pass-if-a-command-fails.md)
- [The tests filled the disk, and then failed](tests-fill-the-disk.md)
