# The journal

One entry for each design decision: the problem, what was tried and measured, and the wrong guesses.
[docs/internals/architecture.md](../docs/internals/architecture.md) says what the system is; this says why. Read the first
two, and then whichever part you mean to change. Entries keep the words of their day, and the glossary
[translates the older ones](tree-and-words.md#former-names).

An entry that is marked **superseded** tells of a design that has been replaced, wholly or in part. Its first lines say by what.

[bugs/](bugs/README.md) has a page for each bug, grouped by component.

## The design

- [The four ideas](01-four-ideas.md) that everything else follows from.
- [Why not in place](02-why-not-in-place.md): estimators updated at each timestep cannot keep the promises.
- [The tree and the words](tree-and-words.md): from 28 folders to 11, and from a private language to the usual one.
- [One of each](one-of-each.md): one way to start a process, one Asio, and one list of timeouts.
- [Options that are off for a plain reason](plain-options.md): those that only the user can choose, and that were never timed.

## The estimator

- [The step size](step-size.md): Robbins-Monro gains, and the bracketed estimator that came of tuning them.
- [Frozen keys](frozen-keys.md): a commit that only appends codes, against an undo log and longer epochs.
- [A stated error](stated-error.md): choosing the error first, and letting memory give way. **Superseded in part.**
- [Packed tiles](packed-tiles.md): a stated error in 188 bytes a series. **Superseded in part.**
- [Moments and sensitivity](moments.md): one more byte a value, against four bits within the gap.
- [Sampling error](sampling-error.md): an interval for the true percentile, and why a study stops only at declared counts.
- [Kept values](kept-values.md): archives, against copying them into every checkpoint. **Superseded in part.**
- [One interface for each field](field-interface.md): how kept values stopped going round the estimator.
- [A field that is coded at the solver](binned-fields.md): what its records and checkpoints hold, and when its log is counted.
- [Staging in real bytes](staging-in-bytes.md): slots that shrink to a run's codes, and why they cannot deadlock.
- [The codes and the histograms of a binned field](binned-codes.md): bins, chains, and what each change gained.
- [What it costs a rank to take in and count a binned field](binned-write-path.md): the roofline, and what each change gained.
- [Reading a field whose state is on disk](binned-reads.md): watched maps, a first map's roofline, quick reads, kept codes, and two wrong bounds.
- [Planning a study with binned fields](planning-binned-fields.md): asking each field for its costs, pilots, the disk's projection, and the report's two errors.
- [Footprints](footprints.md): why the servers know nothing of `outside`, and how a short footprint is kept from passing for dry ground.
- [The estimator's speed](estimator-speed.md): what a value costs to fold, and what made that smaller. **Superseded in part.**
- [Faster packed tiles](faster-packed-tiles.md): what each change gained, and why three times was missed.
- [Converting a stored study to packed tiles](converting-to-packed.md): how a stored study's copies convert at one count.
- [What the plan asks for a stated error](stated-error-plan.md): the least memory, and that for full speed.
- [The default estimator, nearer its floor](default-estimator.md): bookkeeping, the first hundred runs, and dropped prefetches.
- [A faster default, and a faster `error`](faster-default-and-error.md): fewer shards, more staging, longer blocks, and unforeseen runs.
- [Where a rank's memory goes](rank-memory.md): what each saving costs.
- [What a stated error costs in a rank](stated-error-in-a-rank.md): first touches, waves of rounds, and states left on disk.
- [Scenarios](scenarios.md): a state for each, the same draws, and the paired change.
- [A budget for kept values](kept-disk.md): what it counts, and what happens when it is spent.
- [How often the intervals of weighted events hold](coverage-of-intervals.md): their measured coverage, with strata, conditions and failed runs.

## Committing a run

- [The commit protocol](commit-protocol.md): which steps proved unnecessary, and what the rest cost.
- [Last copies](last-copies.md): why a rank keeps a file that looks bad.
- [Late shards](late-shards.md): any rank may keep a late one's values, so that no acknowledgment waits for it.
- [A slow rank, when runs end quickly](slow-rank.md): how handoffs first made it worse, and what mended most of that.
- [Quorums of few](quorums-of-few.md): the rules that let two ranks lose acknowledged runs, and what mending them costs.
- [Changing the voters](changing-voters.md): why the leader first asks for a sign of life. **Superseded in part.**
- [Voters are nominated first](nominating-voters.md): why no takeover waits for a rank that only etcd has heard of.
- [Voters across hosts](voters-across-hosts.md): why holding a shard no longer gives a vote.
- [Voting a leader out](voting-out.md): noticing its silence in 2 s, while asking etcd less.
- [Timers that outlast outages](timers-across-outages.md): finding dead runs while leaders keep failing.
- [Failover](failover.md): where its seconds went, and why one rank received every lost copy. **Superseded in part.**
- [Shedding and spreading](shedding.md): one rule for a slow rank in place of five, and backups that stay spread.
- [etcd's members](etcd-members.md): why one that restarts never votes under its old identity.
- [`replicas` in the ledger](replicas-in-the-ledger.md): a figure for each voter set, and what the model and the seeds found.
- [The definition in the ledger](definition-in-the-ledger.md): proposals, the cache, and what had to stay in the roster.
- [A crowd never stalls a study](crowds.md): resuming links, and telling a busy leader from one that is cut off.
- [The links' cipher](link-cipher.md): wide vectors on Debian 12, the site's suites, and why neither standard TLS nor AEGIS.
- [Links](links.md): what receiving a byte costs, and whom to let in. **Superseded in part.**
- [The disk path](disk-path.md): why logs and checkpoints go round the page cache.
- [Throughput](throughput.md): where the server's CPU time goes, and what bounds its disk.
- [All but the estimator](data-path.md): copies of records, the buffer pool, and why huge pages did not pay.
- [Scaling](scaling.md): why eight ranks on one machine are not eight times one.
- [Beside or in place](beside-or-in-place.md): twice the memory, against a replay when a proposal fails. **Superseded.**
- [Fold or classify](fold-or-classify.md): staging values, against staging 4-bit codes. **Superseded in part.**
- [A ledger with snapshots](ledger-snapshots.md): every head is kept, so no rule of the takeover changed.
- [What a run costs the leader](cost-of-a-run.md): the key exchange, and how a solver gets its key from a neighbour instead.
- [Absent hosts, and ranks that are slow to arrive](absent-hosts.md): catching up in place.
- [Resuming a stopped study](resuming.md): last checkpoints, and an index. **Superseded in part.**
- [Checkpoints and scrubbing beside commits](housekeeping.md): removing files held commits up.
- [Visiting only what changed](lulls.md): where a rank's loop spends its time.
- [The files that a rank starts with](inherited-files.md): why none is removed until the leader says so, and what a full disk does.

## The solver's side

- [Redistribution](redistribution.md): a shuffle inside the run, against sending from every rank.
- [The client's cost](client-cost.md): what a value costs the solver, for consecutive and scattered cells.
- [Dry cells](sparse-values.md): leaving repeated values off the wire, at no cost to values that never repeat.
- [Which runs to stage](staging.md): each solver predicts its own finish, and only then calls the ranks. **Superseded in part.**
- [Fitting the disk](disk-budget.md): each rank chooses the length of its logs from the room that it has.
- [Errors across ranks](errors-across-ranks.md): how one rank's mistake reaches the others without a hang.
- [Forked children](forked-children.md): why a fork pauses the library's thread, and closes its sockets.
- [Python's arrays](python-arrays.md): masks, and the other things that NumPy converts without a word.
- [A run on another mesh](mesh-fingerprint.md): a fingerprint that tells renumbering from round-off.
- [Fields](fields.md): walls, nodes and derived fields without a change to the protocol, and what "never" is.
- [OpenFOAM](openfoam.md): streaming from a real solver, through a function object.
- [Solvers that only write files](feed.md): how `quorra feed` knows that a step is whole.
- [Coding in the solver](coding-in-the-solver.md): the profile, the roofline, threads, scattered cells, and a weather forecast.
- [A relay](relay.md): solvers that can reach only one port, and what it costs.
- [A study from Python](python-studies.md): which samples are new, and which function is the same.
- [Importing finished runs](import.md): which file is which run and which row, and the time beside xarray's.
- [The feed's checks](feed-checks.md): units, times and places, in one spot.
- [What `--delete` may remove](feed-deletion.md): only finished output.
- [Whose files the feed takes](feed-ownership.md): only those that are provably a run's own.
- [The order of the feed's files](feed-order.md): the order of writing must bear their names out.
- [The feed's mesh and times](feed-mesh-and-times.md): checked or refused, and why not by MDAL, GDAL or xugrid.
- [Files for a GIS](gis-files.md): why `maps.nc` stays as it is, and GeoTIFF is written without a library.
- [The solver's library, with encrypted links](library-speed.md): floors, and what lost.
- [Runs of any length](runs-of-any-length.md): what holds after a run's end, and how an end is told from a crash.
- [Expressions](expressions.md): the choice of a parser, and where the cells' areas come from.
- [Continued runs](continued-runs.md): saves beside the solver's checkpoint, and what earns a free job.
- [Spilled runs](spilled-runs.md): a run over its solver's memory, and why it spills early.
- [The solver's own mesh, and gauges by their coordinates](solvers-meshes-and-gauges.md): reusing the feed's readers.
- [One rule for dry ground](dry-ground.md): a side in place of a number, and how a stored study learns which maps the old rule spoils.

## Running a study

- [Supervision](supervision.md): who restarts what, and how hosts find each other.
- [When a drain is over](drain.md): what must have left a machine before it is switched off.
- [Whose directory it is](directories.md): refusing what others can change, groups, and hosts that come back. **Superseded in part.**
- [File descriptors](descriptors.md): admitting only the runs whose links all fit.
- [Copies of a study](copies.md): how a directory knows that it is one, and why nobody follows a leader that is behind. **Superseded in part.**
- [A guess may refuse, but never act](guesses.md): how a reader wrecked a running study, and the simpler rules for copies, hosts and folders.
- [Installing without root](installing.md): a library with no dependencies, and programs that carry their own.
- [Starting a study](starting.md): when locks mislead a command, and what counts as progress.
- [A start reads only what was written lately](quick-start.md).
- [Acknowledging runs while the shards load](handoffs-in-a-recovery.md).
- [A study that outlives its launcher's host](launcher-lease.md).
- [The design of experiments](design-of-experiments.md): parameters that outlast retries and extensions.
- [Each attempt's files are its own](work-directories.md): mirrored inputs, one stand-in for each large file, and collecting results. **Superseded in part.**
- [Trees that are handed on](handed-on-trees.md): how a counted attempt's tree is emptied, mended and given to a later attempt.
- [A million short runs through the launcher](short-runs.md): one sync for each run, one thread for all preparing, and etcd's gateway.
- [Large inputs](large-inputs.md): why a large input is a true copy, and no link.
- [A continued run's inputs](continued-inputs.md): which files a run's later jobs get.
- [Packages that are used in place](packages-in-place.md): holding their data and modules to one version.
- [A look at a running attempt](looks.md): how a user's `ls` is told from a run's use of an unlisted input.
- [What a run leaves](what-a-run-leaves.md): inodes, and gathered logs.
- [Large tables](large-tables.md): how a million rows are read once and shared, and what still delays a first start.
- [After a run has counted](after-a-run-has-counted.md): when its job is killed, and which files are collected.
- [A watcher around each job](job-watcher.md): noticing signals, and dead ends on any file system.
- [A folder lists its results](result-lists.md): keeping one study's results out of the next one's inputs.
- [Placeholders and tables](placeholders.md): what is filled, what is refused, and how tables are read.
- [One model](one-model.md): why the ledger has digests of the command and the templates.
- [The launcher's recovery](launcher-recovery.md): it keeps no state of its own, so it can be killed.
- [Pacing](pacing.md): spacing out starts, so that runs do not all finish together.
- [Overlap](overlap.md): starting the next run before the last is acknowledged.
- [Packing](packing.md): many runs in one batch job, and a launcher in each.
- [A review of the batch systems](batch-systems-review.md): what Quorra assumes of each, and what has been compared with its manuals.
- [A deferred shuffle](deferred-shuffle.md): why `send` still makes a run's ranks meet.
- [Runs that go wrong](runs-that-go-wrong.md): when to give a run up, and when only to point at it.
- [Stopping early](stopping-early.md): telling a broken solver from a hard study.
- [One directory for a run](one-directory-for-a-run.md): how all the jobs of a continued run share a tree, and what happens if one may still be alive.
- [One record of the model](one-record-of-the-model.md): why the ledger lists every input, and how a run's result is told from an edit.

## Reading the maps

- [Serving maps](serving-maps.md): large answers from one epoch, while runs keep arriving.
- [Trusting a coordinator](trusting-coordinators.md): why every client speaks TLS, what that costs, and why libcurl.
- [Reading results](reading-results.md): Python, stopped studies, exports and meshes.
- [Long lists](long-lists.md): how readers of the list of runs deposed a large study's leader.
- [Rounding](rounding.md): making a float32 field's bound true of the doubles that were sent.
- [What the maps were made from](current-maps.md): when `maps.nc` is current, and keeping strangers out of exports.
- [Place and time](place-and-time.md): dates and reference systems in exports, and what the page may say.
- [The live page](live-page.md): drawing 8 million cells without a GPU.
- [Naming a manifest instead of sending it](naming-manifests.md): readers fetch only new runs.
- [Many readers of an epoch that has passed](pinned-readers.md): keeping its state in idle memory.
- [What a user waits for](waits.md): rasters by whole rows, shared passes for a live dataset, the feed's VTK files, and what is left.
- [Exporting at the disk's speed](export-speed.md): reading while the disk writes.
- [Exact maps from wet values](exact-maps.md): windows on disk.
- [What an edit is](edits.md): the difference from the file that was last given.
- [Later questions](later-questions.md): conditions, totals and buildings from kept values, with bounds for rounded ones.
- [From a map back to a run](from-a-map-to-a-run.md): which run set a maximum, how to find one in feet without crying wolf, and replays.
- [An archive that can be opened](archives.md): what `maps.nc` records of its study, and a page that needs no server.
- [Statistics that depend on how the runs were drawn](statistics-of-designs.md): a stratified interval, total indices, annual maxima and arrows.
- [Weights](weights.md): applied when a map is read, and why a withdrawn run's rate is missing.

## Knowing that it works

- [Synthetic solvers](synthetic-solvers.md): values that a checker can recompute.
- [Models and simulation](simulation.md): what they found, and where they were themselves wrong.
- [Tests that had been weakened](weakened-tests.md): making each as strict again, and what that showed.
- [Seeds that failed once in ten thousand](rare-seeds.md): whose fault each was, and scenarios that held by luck.
- [The audit](audit.md): checking each promise from outside, on real processes under faults.
- [A model's reading of the manual](reading-the-manual.md): from a pilot in ANUGA to losses by building, and where the pages misled.
- [Tests that failed now and then](flaky-tests.md): why load hides races, and stalls show them.
- [The site and the checks](site-and-checks.md): what clang-tidy costs and found, and counting lines in killed processes.
- [The time that a build takes](build-time.md): a macro that cost a third, batches, ccache, and why there is no precompiled header.
- [Where a paced study's time goes](paced-profile.md): the long tail after frozen keys, the three promises beside Melissa, and why the bars were not reached.
- [Many steps and fields](many-steps.md): shared frames, what is paid for each slab, and bundles of steps.
- [What is paid by the second](by-the-second.md): heartbeats, etcd and wake-ups, once the fold is cheap.
- [One log for all of a rank's shards](shared-append.md): three appends in place of 32, within the plan's disk.
- [The load benchmarks](load-benchmarks.md): the stalls and costs that they exposed.
- [Saturation](saturation.md): why busy ranks were taken for slow ones, and pacing commits to the counting of logs.
- [Many handoffs](many-handoffs.md): scrubbing them, starting with them, and catching up from them.
- [Overload](overload.md): bounding a rank's memory, and why small staging left the ranks idle.
- [Ten times as many ranks](ten-times.md): what stalled the leader, how flows are kept few, reading from the ranks, and what broke on forty machines.
- [Lockgate on 48 machines](lockgate.md): how shedding slow ranks nearly stopped the study. **Superseded in part.**
- [Lockgate with its stated error](lockgate-with-error.md): two rehearsals, a try that stalled, and the whole study.
- [Lockgate on three servers](three-servers.md): its pace on three machines, the loss of one, 3 to 24 servers, and ten times the runs.
- [Where the time goes](where-the-time-goes.md): Lockgate to within a centimetre, at its true pace and as fast as it will go.
- [Shedding that fed itself](shedding-storm.md): after every rank restarted under a crowd.
- [The checks before 0.5.0](release-checks.md): fresh seeds, scenarios, sanitizers and scale, with what still fails.
- [Each release's changes, one by one](changes-by-release.md): the mends that the changelog leaves out.
