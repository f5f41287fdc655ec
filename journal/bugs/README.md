# Bugs

One page for each bug: how it showed, what caused it, how it was mended, and which test shows it.
Those that are still open are in [the known issues](../../README.md#known-issues).
[What the mends cost](what-the-mends-cost.md) is gathered in one place.

- ["Fully replicated" did not look at etcd](fully-replicated-does-not-look-at-etcd.md)
- [`-postProcess` made a steady OpenFOAM run that had crashed count](post-processing-counts-run-that-crashed.md)
- [`@last` took an early step from a solver in the background](last-step-is-taken-from-solver-in-background.md)
- [A `--data-dir` that was not UTF-8 was altered](data-dir-that-is-not-utf-8.md)
- [A 95% confidence interval missed every time](default-design-breaks-confidence-intervals.md)
- [A bit that flipped on the network entered the maps](values-on-network-have-no-checksum.md)
- [A checkpoint's range was not checked](checkpoints-range-is-not-checked.md)
- [A coordinator accepted the study's secret over plain HTTP](secret-is-accepted-over-plain-http.md)
- [A damaged high-water mark stopped the study, and blamed the ranks](damaged-high-water-mark.md)
- [A damaged item of the roster stopped the study, and the error blamed something else](damaged-small-file-is-not-named.md)
- [A dead launcher's claim held the study for ever](dead-launchers-claim-is-held-for-ever.md)
- [A drain that left too few live ranks waited for ever](drain-counts-dead-ranks.md)
- [A fed solver that hung before its first file was never ended](fed-solver-that-hangs-early-is-never-ended.md)
- [A file that was cut short counted](file-that-is-cut-short-is-fed.md)
- [A finished study on local disks could not be opened](finished-study-on-local-disks-cannot-be-opened.md)
- [A full disk is blamed on etcd](full-disk-is-blamed-on-etcd.md)
- [A grid's pieces with halos were refused](grids-pieces-with-halos-are-refused.md)
- [A host from before the study grew took the whole study back](host-from-before-study-grew-takes-it-back.md)
- [A host that solvers could not reach stalled every run](host-that-solvers-cannot-reach-stalls-runs.md)
- [A host that was replaced while only cut off gave stale answers](replaced-host-gives-stale-answers.md)
- [A join that was killed came back without its rank](killed-join-comes-back-without-its-rank.md)
- [A killed `quorra run` left its solvers running if its lock had been deleted](jobs-outlive-run-whose-lock-was-deleted.md)
- [A launcher of your own got altered parameters](outside-launcher-gets-altered-parameters.md)
- [A leader that could not raise its mark was elected again at once](leader-with-failed-witness-is-elected-again.md)
- [A leader that heard half of the voters never made way](leader-with-half-voters-never-yields.md)
- [A leader whose host dropped full-size packets led for ever](leader-that-drops-full-packets-leads-for-ever.md)
- [A ledger with large entries could be written, but not read](ledger-with-large-entries-cannot-be-read.md)
- [A `missing_value` of 1e20 counted as data](rounded-missing-value-counts-as-data.md)
- [A NetCDF grid was fed upside down, and not checked](netcdf-grid-is-fed-upside-down.md)
- [A new study deleted the user's files](new-study-deletes-users-files.md)
- [A pause on tight disks stops the study](pause-on-tight-disks-stops-study.md)
- [A rank that began on a full disk has no reserve](rank-that-began-on-full-disk-has-no-reserve.md)
- [A rank that is short of disk kills itself](rank-that-is-short-of-disk-kills-itself.md)
- [A rank's own files used up its descriptors](ranks-files-use-up-its-descriptors.md)
- [A reader on the login node made the next job fail](reader-makes-next-job-fail.md)
- [A relay passed for a host that was down](relay-passes-for-host-that-is-down.md)
- [A request for no cells in JSON escaped the limit on memory](empty-selection-escapes-memory-limit.md)
- [A restore that was killed at its last step could not be repeated](killed-restore-cannot-be-repeated.md)
- [A restored copy took the data of an original that had been renamed](restored-copy-takes-renamed-originals-data.md)
- [A roster that could not be read for a moment stopped a host for good](unreadable-roster-is-taken-for-none.md)
- [A run that killed its node was retried for ever](run-that-kills-its-node-is-retried-for-ever.md)
- [A second `quorra run` on another host made healthy runs fail](second-quorra-run-fails-healthy-runs.md)
- [A SELAFIN frame that was written again counted with its old values](rewritten-selafin-frame-keeps-its-old-values.md)
- [A shared primary group was taken for a private one](shared-primary-group-is-taken-for-private.md)
- [A signal handler that raised deadlocked the ranks](raising-signal-handler-deadlocks-ranks.md)
- [A slab of over 4 GiB aborted its rank at every checkpoint](slab-of-over-4-gib-aborts-its-rank.md)
- [A slab with no cells repeated its first thinning](slab-without-cells-repeats-first-thinning.md)
- [A Slurm study that could not start waited in silence](slurm-study-that-cannot-start-is-silent.md)
- [A solver that exited with its attempt open could die of SIGSEGV](exit-with-open-attempt-crashes-solver.md)
- [A sorted sweep took many times the planned memory](sorted-sweep-outgrows-the-plan.md)
- [A spent quota kills every rank](spent-quota-kills-every-rank.md)
- [A start gave up on a rank that was reading its disk](start-gives-up-on-rank-that-reads-slowly.md)
- [A start that was refused had already changed the study](refused-start-changes-study.md)
- [A stop forgot the jobs that it could not cancel](stop-forgets-jobs-that-it-could-not-cancel.md)
- [A stopped study's dataset mixed two epochs](stopped-studys-dataset-mixes-two-epochs.md)
- [A stranger could take a live node's port on the host's other address](hosts-other-address-is-left-free.md)
- [A stranger could take over a link, and run commands as the study's owner](relay-takes-over-authenticated-link.md)
- [A stranger's file replaced a program](strangers-file-replaces-program.md)
- [A stranger's folder in a `--data-dir` was used](strangers-folder-in-data-dir-is-used.md)
- [A stranger's handshakes with etcd's ports unseated the leader](strangers-handshakes-unseat-leader.md)
- [A study could be created over one that had just begun](study-is-created-over-another.md)
- [A study of one percentile spent its overflow budget on normal data](one-percentile-spends-overflow-budget.md)
- [A study that grew from one rank kept one copy](study-grown-from-one-rank-keeps-one-copy.md)
- [A study was founded twice, and acknowledged runs vanished](study-can-be-founded-twice.md)
- [A study with one replica on three hosts was "fully replicated"](fully-replicated-with-one-replica.md)
- [A template that was not stored was run](template-that-was-not-stored-is-run.md)
- [A template was copied into itself](template-is-copied-into-itself.md)
- [A tolerance was judged on too few series](tolerance-is-judged-on-too-few-series.md)
- [A tolerance was met in 95% of the series when 91% met it](tolerance-is-judged-for-each-percentile-apart.md)
- [A viewer's abandoned requests piled up without limit](abandoned-requests-pile-up.md)
- [A wall that was numbered differently entered the maps](places-numbering-is-not-checked.md)
- [`abandon` in a signal handler crashed Python](abandon-in-signal-handler-crashes-python.md)
- [After its locks were dropped, a study never ended, and `quorra down` did not stop it](study-with-dropped-locks-never-ends.md)
- [An ended study did not open while a shard was down](ended-study-does-not-open-with-a-shard-down.md)
- [An estimate could lie one place outside its bound](estimate-is-one-place-outside-its-bound.md)
- [An export crashed if its close failed](export-crashes-if-its-close-fails.md)
- [An export for ParaView overwrote the user's HDF5 file](export-overwrites-file-beside-it.md)
- [An extension could stall a study for memory](extension-outgrows-its-memory.md)
- [An extension that was not declared broke the stated error](undeclared-extension-breaks-stated-error.md)
- [An inherited access list showed the secret](inherited-access-lists-are-kept.md)
- [An input that was never used got 44% of the variance](default-design-gives-unused-input-share.md)
- [An open dataset read another threshold's map](open-dataset-reads-another-threshold.md)
- [By default no error was stated](by-default-no-error-is-stated.md)
- [Cancelling ten runs stopped the study](cancelling-ten-runs-stops-study.md)
- [Correlated inputs got wrong shares with tight margins, and no warning](margins-leave-out-correlated-inputs.md)
- [Dead hosts could not be drained while the study waited for etcd](dead-hosts-cannot-be-drained-without-etcd.md)
- [Drawn parameters followed a table's pattern](drawn-parameters-follow-tables-pattern.md)
- [Dropped locks started each rank twice](dropped-locks-start-each-rank-twice.md)
- [etcd's members were put on hosts that were long dead](etcds-members-are-put-on-dead-hosts.md)
- [Files named like `dam2d-0001.vtu` were fed in reverse](numbered-files-are-fed-in-reverse.md)
- [Fill values and packed integers in HDF5 counted as data](hdf5-fill-values-and-packing-are-ignored.md)
- [`finish` spun for ever after `MPI.Finalize()`](finish-spins-after-mpi-finalize.md)
- [`finish` waited in silence for descriptors](finish-waits-in-silence-for-descriptors.md)
- [Finished runs were blamed for waiting for disk room](runs-are-blamed-for-waiting-for-disk-room.md)
- [Further allocations left a study that was resuming](allocations-leave-study-that-is-resuming.md)
- [Gauges decided the tolerance](gauges-decide-tolerance.md)
- [If SIGCHLD was ignored, a fed solver that crashed counted](crash-goes-unseen-if-sigchld-is-ignored.md)
- [Late shards cannot be read on short disks](late-shards-cannot-be-read-on-short-disks.md)
- [Live maps repeated the stated error, and hid that it was broken](live-maps-hide-broken-stated-error.md)
- [Looking at a killed study ended all its jobs](reading-killed-study-ends-its-jobs.md)
- [Losing the larger of two hosts lost the study](larger-of-two-hosts-cannot-be-replaced.md)
- [Mode 2750 was taken for consent](mode-2750-is-taken-for-opened-to-group.md)
- [`mustConverge` took any early stop for convergence](mustconverge-takes-any-stop-for-convergence.md)
- [New ranks do not relieve short disks](new-ranks-do-not-relieve-short-disks.md)
- [One connection without a credential filled a coordinator's memory](endless-headers-fill-coordinators-memory.md)
- [One damaged bit in one host's roster spread to every host](damaged-roster-spreads-to-every-host.md)
- [One failed look at a lock ended every running simulation](one-failed-look-at-lock-kills-every-job.md)
- [One failed read of `witness/` hid a rollback](unreadable-mark-hides-rollback.md)
- [One failed work directory ended the study](one-failed-work-directory-ends-study.md)
- [One host on an old disk lost acknowledged runs](one-host-on-old-disk-outvotes-rest.md)
- [One host that missed a restore undid it, or ruined it](host-that-missed-restore-ruins-it.md)
- [One odd value in a table kept the maps from opening](odd-value-in-table-breaks-quorra-open.md)
- [One sick node failed half of a study](one-sick-node-fails-many-runs.md)
- [One small file was the only key to the whole study](identity-file-has-no-second-copy.md)
- [One TLS handshake from a stranger crashed etcd](one-tls-handshake-crashes-etcd.md)
- [One unreadable block kept a rank out for ever](unreadable-block-is-never-repaired.md)
- [Only one field's files were checked against the mesh](only-one-fields-files-are-checked-for-mesh.md)
- [OpenFOAM's steps were labelled with times that they did not have](openfoams-steps-get-times-that-they-lack.md)
- [Pieces of an earlier attempt were fed as this one's](earlier-attempts-pieces-are-fed.md)
- [QGIS took most time units for hours](qgis-takes-other-time-units-for-hours.md)
- [`quorra down` said that a host did not answer, though it did](down-blames-host-that-has-just-joined.md)
- [`quorra down` succeeded while nodes went on running](down-succeeds-while-nodes-go-on.md)
- [`quorra drain` returned while the drained etcd still served](drain-returns-while-etcd-still-serves.md)
- [`quorra extend` does not check the disks](extend-does-not-check-disks.md)
- [`quorra feed --delete` deleted the solver's inputs](feed-delete-deletes-solvers-inputs.md)
- [`quorra restore` deleted the invitation that it was given](restore-deletes-its-invitation.md)
- [`quorra restore` did not help after the data's disk was rolled back](restore-does-not-help-after-rollback.md)
- [`quorra run` exited with 0 though runs were missing](run-exits-with-0-after-late-extension.md)
- [`quorra server` hung after `quorra run` was killed](server-hangs-after-quorra-run-was-killed.md)
- [`quorra up` on a host that had missed the stop let nobody boot](up-after-missed-stop-lets-nobody-boot.md)
- [`quorra up`, and even a read, took the other hosts' nodes away](up-takes-other-hosts-nodes-away.md)
- [Ranks that joined a study of one rank brought no second copy](ranks-that-join-bring-no-second-copy.md)
- [Ranks were moved to hosts that could not see their data](ranks-are-moved-away-from-their-data.md)
- [Resuming on more hosts gave them no ranks](resuming-on-more-hosts-gives-them-no-ranks.md)
- [Retried runs broke the stated error](retried-runs-break-stated-error.md)
- [Retried runs that failed again blocked the rest](retried-runs-that-fail-again-block-rest.md)
- [Running servers reported a table's old rows](running-servers-report-old-rows-of-table.md)
- [Runs fed each other's output](runs-feed-each-others-output.md)
- [Runs that failed for good broke the stated error](failed-runs-break-stated-error.md)
- [Runs were blamed for waiting on the servers](runs-are-blamed-for-waiting-on-servers.md)
- [Silent connections shut etcd's client port for good](silent-connections-shut-etcds-port.md)
- [Slow extreme runs spent the overflow budget](slow-extreme-runs-spend-overflow-budget.md)
- [Stale handoffs take the room for a copy](stale-handoffs-take-room-for-copy.md)
- [The built program loaded libraries from the current folder](libraries-are-loaded-from-current-folder.md)
- [The cluster's faults counted against Slurm jobs](faults-of-cluster-count-against-slurm-runs.md)
- [The feed waited for ever after its solver had exited](feed-waits-for-ever-after-its-solver.md)
- [The guide's restore set back every study on the same disk](guides-restore-sets-back-other-studies.md)
- [The high-water mark could trail the growth of a study](trailing-mark-hides-that-study-grew.md)
- [The high-water mark stopped silently, and a rollback went unnoticed](unwritten-mark-hides-rollback.md)
- [The length of a vector of fill values counted as data](vector-of-fill-values-counts-as-data.md)
- [The page drew a chance as zero](page-draws-chance-as-zero.md)
- [The rows of runs that `quorra extend` added could be edited](rows-added-by-extend-can-be-edited.md)
- [The study stopped if a host left just as another returned](absent-host-loses-its-votes-too-soon.md)
- [Timeouts shorter than a heartbeat were accepted](short-silence-timeout-fails-healthy-runs.md)
- [Times with a date made the maps unreadable](times-with-date-make-maps-unreadable.md)
- [Two restores of one backup shared their terms](two-restores-of-one-backup-share-their-terms.md)
- [Where locks were local to each machine, a reader destroyed a running study](local-locks-let-reader-start-ranks-again.md)
- [With `--dir .`, edits reached the study unchecked](edits-in-studys-directory-go-unchecked.md)
- [With `--hosts`, the disk is not checked](with-hosts-disk-is-not-checked.md)
- [With `--ids`, a stale halo replaced its owner's value](stale-halo-replaces-its-owners-value.md)
- [With a heavy-tailed inflow, the shares' margins held half of the time](margins-leave-out-heavy-tails.md)
- [With a tolerance, the logs had far more files than planned](tolerance-needs-more-descriptors-than-planned.md)
- [With kept values, one damaged record stopped a shard for ever](damaged-record-stops-shard-with-kept-values.md)
- [With many percentiles and stops, no leader kept its lease](many-stops-cost-leader-its-lease.md)
- [Without its lock files, a study could not resume on other hosts](purged-locks-hide-which-hosts-share.md)
