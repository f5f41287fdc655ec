# Each release's changes, one by one

[The changelog](../CHANGELOG.md) has what a user needs: the main news, the steps of an upgrade, and the maps that may be wrong. This page keeps the
full lists of mends and smaller changes, in the words of their day. [The index of bugs](bugs/README.md) leads to the cause of each fault.

## 0.6.0

### Other fixes

- A drained rank no longer leaves while it has handoffs that it cannot read for the moment. One of those could be the last copy of a run.
- An attempt that could not be started no longer leaves the copies of its inputs behind, and `quorra status` says why no run can start. A full disk is no longer reported as "Success".
- A power cut no longer stops a study of continued runs with a question about an unrelated file, which someone had deleted between two jobs.
- After an import was killed, the next import writes `maps.nc` and stops the servers that the first had started.
- The report no longer says that runs wrote an unlisted file which you changed during the study.
- `quorra runs --state` takes `counted`. The plan and the maps no longer speak of a rank error if the only field without an `absolute_error` is exact.
- A host that returns with an empty disk no longer starts a second set of nodes, which stopped acknowledgments and could orphan the only good copy.
- After a crash, a rank reads only what it wrote lately, and checks the rest while it serves. Runs are acknowledged while restarted ranks load their shards, with any estimator.
- Acknowledgments no longer wait for a checkpoint that is queued behind scrubbing or new copies. Dead runs are noticed while ranks load, and on an overloaded machine.
- Long runs go on from their checkpoints after `quorra restore`, if the backup was made after a stop by this release and kept its files' times. A longer first time step no longer begins a run afresh, unless a missing send could change a map.
- Runs go on being acknowledged while a lost rank's shards are copied, however long that takes. With `absolute_error`, their handoffs may take up to half the disk.
- `export --where` and `--at` take seconds on a kept field of thousands of steps, where they took most of a minute.
- A server that returns is no longer called slow while it catches up or is given shards back. Nor is one of three for a few short stalls, unless they hold little. The status says why a run over `client_memory` waits for a repair.
- A restarted rank joins before it has read all its handoffs, and rereads each within an hour however many it has. Late shards fetch more small handoffs at a time. The status gives each rank's number of `handoffs`.
- A study with a large table starts its first run about a second sooner. On one host, etcd takes less processor time, and `quorra up` is a little quicker.
- Overloaded servers slow down smoothly. They seldom take a busy rank for a slow one, or have a run sent twice.
- A snapshot stays readable for its whole `pin_lifetime` when the leader changes, so a suspended export no longer fails.
- A very short run costs the coordinators about an eighth as much. Its solver skips the key exchange if a coordinator or another run of the study is on its machine, under the same user. A solver may listen at the Unix socket `@quorra-keys-...` for that.
- An edit of the solver's command that `quorra up` refused could be applied all the same, on a busy machine.
- `quorra server` on a host that was still stopping no longer leaves that host down.
- `quorra up`, `quorra down`, a `quorra run` of a few runs, `quorra feed` on `.vtu` files, `export --gis` of many steps, and loading a live dataset are quicker. `export --map` fetches only the chosen maps.
- The page gives as many digits as a field needs, keeps a tap's readout, keeps the map's size when a cell is chosen, and fits narrow screens. It lists a standby that was already frozen, and explains a link that was cut short.
- `remove_work_dirs` no longer deletes a large result beside a script.
- A field that still includes a withdrawn run says so in its `warning`, in the report, and in a last column of a CSV file. The page's caption and manifest give the runs that the map uses.
- A study runs under `ulimit -v`, down to 2 GB for a small one. A node that cannot start says why, in the starting command's output and in `quorra status`.
- A solver's forked child no longer hangs in `abandon` if another thread was in the library at the fork. On glibc 2.34 it still can.
- `quorra restore` works while `quorra boot` listens on another host.
- An input that no script names may be removed without `--same-model`, unless a run then looks for it. A slash in an expression no longer makes the launcher watch `/etc`.
- A plain `ls -l`, `du`, `find` or a backup in a running attempt's directory no longer restarts its run. On bindfs, attempts are no longer discarded as if `du` had run.
- Jobs and MPI ranks beyond a node's `fs.inotify.max_user_instances` no longer fail at `finish`.
- Results are collected on older BeeGFS. A study whose directory is mounted `noexec` says so.
- The feed takes WRF's files of several steps as a mesh, names with a time of day, one forecast with several lead times, and ADCIRC's remark after a date. It passes over a Python that is older than 3.10.
- QGIS opens an exported mesh whatever its fields are called. Maps on a mesh no longer have a `long_name`.
- The report counts a fed solver's time before its first step as computing.

### New

- **A field may state its error in its own units,** with `absolute_error` and optionally `relative_error`. The solver's library codes such a field, and the servers keep its summary on disk. `expected_range` sizes that disk in `quorra plan`. With `keep_values`, such a field keeps each run to within its error, in about a byte a value or less. The demo and the tutorial use it, and a new page helps you to choose.
- **A field may say what holds where a run is absent,** as in `outside = 0`. A run then attaches only its footprint, in every language and through the feed. `declare_footprint` refuses a run whose ranks have attached another number of cells.
- **A study on several hosts outlives its launcher's host.** After 10 s of silence another host launches the remaining runs and writes the maps. After a reboot of every host, the `quorra boot` lines resume it.
- **Solvers that can reach only one address and port** can take part through a relay, with `server.relay_address` and `server.relay_port`.
- **`quorra.Study`** runs a study of a Python function, with any `concurrent.futures` executor.
- **`quorra import`** counts runs that have already finished, or another study's kept values. It asks about a file that has an earlier run's values, and needs tqdm.
- **Kept fields answer later questions.** `quorra export` and `quorra.ask` take conditions, expressions, totals, data for each cell, gauges and GIS layers. Layers and rasters need `python3-gdal`. Expressions have `interp(x, xs, ys)`, and totals go to CSV. `quorra plan` recommends `keep_values` where it is cheap.
- **A map leads back to its runs.** A kept field maps which run set its maximum or minimum, and `--nearest` names the run that is nearest to a map. The report names runs that stand far from the rest. `quorra replay RUN --into DIR` runs one again, and sends nothing.
- **`maps.nc` is an archive,** with its mesh. `quorra.open`, `quorra view` and `quorra export --from` take it. `quorra export NAME.html` writes a page that needs no server.
- Parameters may be `beta` or `discrete`. `weights.strata` gives the return levels of stratified events an upper confidence limit. `quorra export --saltelli` gives total Sobol' indices, and `--annual-maxima` the statistics of simulated years. `vector = ["u", "v"]` gives arrows in QGIS and ParaView.
- `quorra plan` also prints the ranks' usual memory.
- `quorra.window` and `quorra export --window` read part of a grid, and `/v1/values` takes `box`. The NetCDF files of studies with footprints are compressed.
- The report begins with how far off each field's maps could be, in its own units: the estimator's error, the sampling error, where they are worst, and the runs that would halve them.
- `quorra plan --pilot DIR` sizes a study from a smaller one, and `runs.footprint_share` sizes one by its footprints. `quorra status` projects the disk from the first runs. It warns of a disk that will fill, and of an `absolute_error` that is far too fine or too coarse.
- `QUORRA_THREADS` lets the library code a field on several threads. A solver that lets `resume` choose may call it again, to confirm the checkpoint that it loaded.
- The launcher prepares up to 16 attempts side by side, and runs that end together share one sync of their logs.
- The HTTP API has `/v1/launcher` and `/v1/leases`. Its status has each rank's `disk`, `free_bytes` and `bytes_resent`, and a map with a confidence plane has `equal_runs`.
- There are new benchmarks, `codes`, `maps`, `relay`, `watershed`, `saturated`, `long-lockgate`, `questions`, `single-runs` and `waits`. `paced` now plays the whole study, and charges every checkpoint. `forecast` now sends weather-like fields with errors in their units, and `--no-in-units --family normal` gives its former load.
- A counted attempt's files are handed on to a later attempt, so a run makes far fewer changes on a shared file system. Inputs that runs only read are no longer copied for each attempt.
- A table of a million rows no longer slows the start of each run. A table of over 256 KiB that no script names is copied for an attempt only once a run has tried it. `scripts/bench swarm` times such a study.
- `quorra log RUN` prints a run's output, and `quorra plan` says how many inodes the runs will leave.
- `/v1/study` gives each field's `guaranteed`, `absolute_error` and `relative_error`, and `/v1/accuracy` gives `measured_in_units`. `quorra plan --json` has `run_sent_bytes`, `rank_histogram_bytes`, `run_inodes`, `assumptions` and `disk_warning`.
- `quorra_declare_module` lets a language binding name the user's code that it has loaded.
- `/v1/study` gives each marked field's `dry_ranks_as`, and a stated error's `schedule`. The status has `expected_coordinators`.
- `scripts/test AREA` runs one part of the tests.

## 0.5.0

### Lost runs and files

- A rank keeps a file that looks damaged, short or gone until a sound one replaces it, and tries it again every second. No server writes to a file that has another hard link.
- `witness/` has each run before it is acknowledged, and the leader's term. A resumed study says `checking`, and not `fully_replicated`, until it has read its files.
- A rank that was drained before it joined is given nothing. No drain of a host succeeds while a shard has no copy. An edit, pause or cancellation on a host's old disk is not dropped in silence.
- A directory that has gone back in time no longer serves: your home keeps a copy of its high-water mark. The last edit of a study of 0.4.0 is taken even if its host was off at the upgrade.
- A study that was extended past 1,048,576 runs opens again. The limit is 100 million.
- An earlier study's results are set aside in `.quorra-results/replaced-*`, and not deleted. A continued run keeps its earlier jobs' results. A moved study collects into its new folder.
- A counted solver is not killed while it works, for up to an hour or `runs.exit_timeout`. The report lists counted runs whose jobs ended badly.
- What a script writes after `finish` no longer replaces your files. A job that dies unseen is not collected.
- `quorra feed --delete` spares inputs and initial states.
- The drain of a host of servers succeeds only once the study serves without it. By hand, `quorra feed --delete` always spares a series' first file. After `finish`, a run can write in the folders of a crowded one up to two levels above the project.

### Wrong answers

- Each attempt gets what its command would get by hand, in a private copy of the project. `runs/RUN/ATTEMPT` is a link into `launcher/trees` until the run is collected.
- A start applies only what you have changed in its study file, so it undoes no other host's edit, even after a restore or a drain. `reweight` and `extend` take the same path.
- `maps.nc`, the report, open datasets and `hazard_curve` follow each edit, or raise `Expired`. The new `basis` names what they were made from.
- Return levels of arrivals are the early ones: `_level_lower` replaces `_level_upper` for such fields.
- Weighted confidence intervals are wider. A T-year level has no limit on its unsafe side while any run's rate is over about 1/(4T). Failed runs widen intervals whenever they failed, and only in their own scenario.
- The feed follows units through expressions and derived fields, and checks the times and places of every array.
- In a GIS file, a bound with no limit is infinite, and an outline's `area` is in m². An export sets the old one's side files aside.
- The page's manifest and captions are those of the chosen scenario.
- A dry result of an expression gets the field's `missing`, or else its input's, and adds nothing to a total. `uncounted_runs=` on `/v1/maps` keeps a dataset's intervals together.
- `cell_x` and gauges work across a seam of longitudes. Extreme rates, moments, bounds and gauge values are right. A plus sign no longer makes a column text.
- Packed runs take their GPUs from those that the job has on their node.
- A nonzero `missing` is the mildest outcome in return levels, rates and hazard curves. A field that falls as its input rises, such as a freeboard, takes that input's mark negated.
- Each host rewrites `maps.nc` and the report when it learns of an edit. Meanwhile their names end in `.outdated`. `up --no-wait` on a serving study waits for that.
- Python's `send` honours `_Unsigned`. The feed refuses packing that is only half in CF's words.
- In a new study, dry ground ranks below every depth and after every arrival, whatever number marks it. A study that begins with a nonzero `missing` has format 11, which earlier releases refuse. Stored studies go on by the rules that they began with.
- The feed refuses `%` for `1`, and any array of another dimension. It takes equal units under other names, such as `psu` and `ppt`.
- An edit of data that a package in place names, or a module that is added to it, is a change of the model.

### Security

- Other users can no longer run a script, withhold or read an input, or take a result, through a common or sticky folder.
- An open page signs its requests, and believes only its own coordinators. Commands notice if another of your studies has been put in a study's place.
- A launcher refuses a linked `runs` whose folder has been exchanged.

### Waits, crashes and failed runs

- Studies finish under Slurm 23.02 and later, with `--export=NONE`, and with `SLURM_TIME_FORMAT`. More jobs that can never start stop the study.
- A restart of any number of ranks no longer stalls a busy study. Runs then wait for the loads. A cut-off or slow run neither takes all the staging nor loses its own.
- A new study on three or more hosts gets three ranks.
- No export or displaced `quorra run` stops another command's servers. `quorra run` resumes on a drained host, and beside an export. Readers of a stopped study wait for each other. `quorra down --host` refuses a host that a `quorra run` would start again: drain it.
- A study of 0.4.0 goes on with the memory that it had. A late shard whose keeper lost a handoff no longer waits for ever.
- The library no longer touches signal handlers. A `patience` that is given to `quorra.open` bounds slow answers too. Opening a study repeatedly no longer kills Python.
- A field with both `compare_with` and `sensitivity` can be exported. The feed works in folders with brackets or a colon in their names.
- `mesh.file` takes every linear VTK mesh. A `total` may have `thresholds`. An open dataset no longer keeps `kept_disk` spent, and a snapshot whose copies are all damaged gives 410.
- Slurm's arrays, `SQUEUE_*`, `SBATCH_*` and `LSB_HMS_TIME_FORMAT` no longer mislead the launcher. Later jobs start runs after a suspension.
- Two stops at one step, or a ghost cell's value, no longer fail a continued run. The page's links keep Hold and Since.
- `quorra_abandon` and `quorra_detach` are safe in a signal handler. A fork no longer hangs a child that attaches or reads. Short of memory, `attach` fails on every rank. Bindings have `quorra_recheck_directory`.
- A fault of a solver's disk, a continued run's first fresh start, a cancellation and a suspension cost no attempt. The feed's `--ended` file may be in the restart folder.
- Claims by `count`, and allocations without overlap, keep within `concurrency`. Progress by time is the share of the time. Runs of many small steps take less memory.
- Allocations work under `#SBATCH --export=NONE` and `SLURM_EXACT`, and jobs with `--quiet`. A job that `sbatch` refuses for a lasting limit stops the study.
- The plan counts tables in a rank's memory. Added ranks relieve one that has spent `kept_disk`. A large `handoff_disk` ends no pins. Lists and outlines take bounded memory. etcd's quota is 8 GiB, and a restored etcd with a password works.
- An export outlasts a change of leader, and says at once if the data has gone. An open dataset leaves a deleted study alone. A process `keeper-HOST` restarts the supervisor of a host without servers.
- `quorra boot` finds a study that was started on other ports, for which it listens 4 to 11 s if the study seems stopped. Lowering `ranks` begins a waiting study. A refused edit leaves no added ranks. `restore --force` keeps newer data under `--data-dir`.
- A `rank_timeout` under 2 s counts as 2 s. A rank that started on a full disk keeps handoffs again once there is room.
- A host that missed a start or a stop no longer stops the others by a failed `quorra up`, or holds up their exports.
- A start that fails leaves running the other hosts that have their own directories: give `quorra down`. The launcher no longer dies if a full disk refuses its notice.
- A failed attempt keeps only its log, its templates and what it wrote. A flag that is removed while the launcher restarts leaves running attempts.
- Hosts that share a disk divide it. `quorra run` on a host that missed a start leaves the others' servers up. A stop leaves no `maps.nc.*.partial`.

## The later build of 0.4.0, `5863fa19`

### What it costs and needs

A stored study with `error` serves the same maps until its next run converts it. Resume it on the memory that it had. Its first start replays its log about 15 times more slowly.
Building needs PROJ 8 and SQLite 3.36 or later (`libproj-dev`), and uses `libipsec-mb-dev` if it is there. `scripts/build` installs both.

### Lost runs and wrong answers

- `replicas` and the study's file and table are kept in the ledger. A host that missed an edit can no longer keep too few copies, or undo the edit. Of two edits made
  without sight of each other, the second is refused once.
- While one of two hosts was being drained, a run could be committed with both copies on that host, and be lost with it.
- The maps of a field with `keep_values` are exact, at any percentile, threshold and epoch, in stored studies too. They are read from disk, so with `replicas = 1` a damaged archive costs its shard's maps of that field.
- A shard whose holders were all lost could stay unreadable, though a new copy had all its runs.
- A host that had just returned could lose its vote, so that commits stopped if another left at that moment.
- An XDMF export that runs out of room leaves the earlier export whole. A full disk is no longer reported as "Permission denied".
- Runs that appended to a shared input counted with each other's parameters. No shell line is refused any more, nor a run that opens a large file `r+`.
  A counted run's new files move to the original folder.
- `quorra feed` checks the meshes and times of HEC-RAS, TUFLOW FV, UGRID, ANUGA, XMDF and others, and rasters with a `GeoTransform` or named coordinates. It no longer
  takes layers for steps, or passes over a scale, a fill value, a renumbered moving mesh or an XDMF step's own mesh.
- Exports keep the hour and zone of an ISO date, scale a mesh in kilometres or feet to its system's unit, and name the system for CF readers. GDAL places a grid of one row or column.
- The page takes up corrected units, times and geometry, gives a chance's bounds, reads "1,5" as 1.5, and says Idle, Ended or Failed where it said Live.
  It, the report and `quorra plan` round bounds outwards.
- The status and the page say when all copies share one disk (`one_disk`).

### A stated error

- It takes about 40% of the memory, and folds and is read about twice as fast. The promise is the same, though estimates differ. `error = 0` takes 30% more state, and folds about 5 times more slowly.
  A sorted sweep after a pilot can take over twice the planned state.
- The least memory and the disk of `quorra plan` no longer include overflow. Beside them are the figures after a retry, `rank_full_speed_memory_bytes` and `rank_retry_disk_bytes`. A field's `wet_share` lowers the memory.
- The status asks for more `server.overflow_memory` only once no run can count without it. A state that is left on disk is folded about three times as fast.
- `overflowed_series` counts the series of slabs that are above their plan.

### Crowds and speed

- A study may have a million runs: the ledger takes snapshots, and keeps 16 bytes for a finished attempt. One that began with 490,000 or fewer keeps the default estimator's limit.
- A host of several ranks that is back within 30 s catches up in place, if the study could still lose any other host, which takes six equal hosts. The status is not `fully_replicated` meanwhile. Runs stop waiting for a silent host after 0.75 s.
- Resuming moves no shard, and reads little more than the state. For that, `quorra down` writes checkpoints for up to 10 s, and a rank has 20 s to stop, not 5.
- A rank logs its shards together. Its files take 15 to 25% more disk, within the same plan. Scrubbing gives way to commits, and reads 1 to 8 MB a second, so decay may be found later. After `quorra down`, files that nobody has touched are checked from 10 s after the start, not before it.
- In a new study, many steps and fields cost the ranks little more than few. No percentile changes, but moments may differ within their bounds.
- A rank stages 10 to 24 runs by default, and up to five fewer while finished runs queue. So it takes less memory. Set `server.staging_memory` for more.
- Small sends, scattered cells and contiguous Fortran arrays cost a solver less. Recompile `quorra.f90` to gain. Bindings have `quorra_sends_may_wait`.
- Answers name their manifest by `manifest_digest`. `manifest=digest` leaves the list out, and `/v1/manifest` gives the runs that a reader lacks. The page and `quorra.open` fetch only new runs. `/v1/epochs` takes `first`.
- A pinned epoch stays in the ranks' idle memory, so its readers no longer replay the log. NetCDF and XDMF exports take about half the time.
- Kept values store only wet values, and one cell's no longer take a read of its whole shard.
- New benchmarks: `hazard`, `export`, `pinned-readers`, `long-manifest`, `host-faults`, `new-leader`, `resume`, `long-ledger`, `short-runs`, `forecast`, `saves` and `library`.
- A crowd of runs no longer unseats the leader, and a solver keeps its place in a new leader's line for up to 15 minutes. A new leader waits for ranks that are still arriving. `scripts/bench crowd` measures both.
- At full speed the servers take in 1.5 times as many values a CPU-second, and the solver's library 1.7 times. Studies with many small steps gain more; see `scripts/bench many-steps`.
  A benchmark's `client_cpu_s` no longer counts the synthetic solver's own bookkeeping.
- An idle study takes about a third less processor time. The local launcher starts short runs two to four times as fast.
- A rank that has just inherited shards has time to catch up before it is called slow.
- Links resume without a key exchange, and use a faster cipher. TLS now only agrees their keys. A resumed link gets its forward secrecy up to an hour after it opens, and not when it closes.
- While solvers keep coming back from long silences, the others are not given up as silent, for up to 2 minutes.
- After a long wait for the study, a solver may take 1 s to notice an interruption.
- Lowering `replicas` frees the extra copies' disk. Maps are shown although a disk that every quorum needs fills just before a commit.
- `quorra feed` is faster on many small files.

### New

- Hazard maps. `[weights]` and `return_periods` give kept fields exact weighted percentiles, moments, return levels, rates and hazard curves. `quorra reweight` changes them in a running or a stopped study, and `weights.withdrawn` takes out a bad run.
- Scenarios share one study and the same draws. `compare_with` maps a kept field's paired change.
- `server.kept_disk` replaces the limit of 1% or 10 GB on kept values. It has no default. A kept field may have `thresholds` without `error`, and its `tolerance` is judged by its exact percentiles.
- Runs may have any length: see a field's `after_end`, and `send_at`. Fields may come from an `expression`, a `total` or `derive = "at_peak"`. The feed has arithmetic, `@times` and `--ended`. Python's run has `parameters` and `times`.
- Runs may outlast a job, with `save`, `resume`, `runs.continue_codes` and `{restart_dir}`. A run over `client_memory` spills to its solver's local disk, and so outlives any server. Jobs have `runs.gpus_per_run` and `{slot}`.
- `mesh.file` may be any file that the feed reads, with `mesh.part` and `mesh.ids`, and `[gauges]` may have names and coordinates. `FIELD_values_at_gauges` has each run's hydrograph.
- `quorra export` writes GeoTIFFs from any flat mesh, flood outlines as GeoPackage, and gauges as CSV. `--map` chooses maps by name. `quorra.open(percentiles=...)` reads unlisted percentiles.
- The study records which directory each host uses, so `--hosts` no longer mistakes one that has its own for one that shares.
- `scripts/conda-package` makes a conda channel, `pip wheel .` a `manylinux` wheel, and `pip install git+URL` works. The untried Spack and Apptainer recipes are gone.
- `quorra feed --preview` shows the files in order, their times, axes and ranges, and what each check found. It needs no servers.
- The feed reads `.sww`, `.xmdf`, XDMF's hyperslabs, HEC-RAS's arrays without their ghost cells, rounded times, and recent VTK.
- Placeholders may have a format, such as `{run:04d}`, or be Jinja's. Templates and tables may be UTF-16. Tables may have semicolons, tabs, decimal commas, empty rows, or the index of pandas or R.
- Spare rows of the table may be edited while the servers are up. The study's file and its table may have 512 MiB together.
- `maps.nc`, the report and `GET /v1/model` record the model that the runs came from.
- The report says how many runs' cells were not checked (`runs.without_centres` in the status), and when `exit_timeout` killed a solver.
- The page's links keep the zoom, it fits a phone, and a saved picture's name has its statistic.
- Slurm jobs are followed on the cluster that `--clusters` sent them to, and more mistakes, such as an unknown reservation, stop the study at once. Each element of an LSF array adds its cores.
  Local runs under Open MPI 5, Intel MPI and MVAPICH are not all bound to the first cores.

## 0.4.0

### What it costs and needs

**It takes more CPU time and memory.** At full speed, the servers take in 46% fewer values for each CPU-second, and the solver's library
needs 2.9 times as long for a value. Run `quorra plan` again, and see [what the mends cost](bugs/what-the-mends-cost.md).

### Lost runs and files

- If `--replace` or a resumption puts all of a shard's holders on one of several hosts, runs are not acknowledged until it has a copy on another.
- A drain that would leave every copy on one host waits for any other host that has not been drained, however long that has been down.
- Where hosts have their own directories, every new node is named after its host. One that has missed a move or a drain no longer undoes it.
- **A rank is borrowed, moved or given back only with its own folder,** also where `nodes/` is a link. `quorra drain HOST` includes the nodes that another has borrowed from it.
- `quorra restore --invitation` refuses a host whose backup was not put back, or is later than the first host's, and `--gathered` refuses links to the original's data. A restored study keeps its folder in a `--data-dir`.
- Where hosts have their own directories, a start that fails leaves the others running, and `quorra down` exits with 1 if it cannot tell a host, whose boot line would undo it.
  One of only two such hosts never drains the other by itself.
- If the right `design.table` cannot be found, `quorra export FILE` writes the maps without the parameters, and says so.
- A host without ranks brings nothing from after the backup into a restored study, and a study that was moved aside leaves the restored data alone.
  `quorra server --replace` accepts a retired rank, which a study may need after a rollback.
- What a rank writes after one of its open files was cut short is no longer lost at its next start.
- A drain down to one copy first has that copy and its rank's ledger reread, and repaired. With one replica, every drain has the ledger reread.
- Raising `replicas` no longer waits for a voter that is down, and cannot hide a run that a smaller quorum published. With three replicas on one host, one rank of three no longer shows maps.
- Unless `replicas` is set, a study of one rank keeps two copies once another rank has joined.
- `quorra export NAME.xmf` no longer overwrites a `NAME.h5` of yours, nor that of `NAME.xdmf`. A file of one `--step` says which, and its time.
- **No one small file can lose or change a study.** `secret`, `identity`, `definition`, `fingerprint` and the roster have checksummed
  copies in `spare/`, from which they are written again. A damaged item of the roster, or a damaged invitation, never spreads.
- **Back up and restore only the study's own folder in a `--data-dir`,** which `quorra down` now names. The guide's steps moved other studies' data.
- A rank whose data was not put back no longer undoes a restore. To keep data that is newer than the backup, give `quorra restore --force` afterwards.
- `quorra restore` makes a study start after its data was rolled back, refuses the data of an original that was renamed, keeps the
  invitation that it is given, and can be repeated if it was killed. So can a join.
- `quorra down` exits with 1 if a killed launcher's solvers are on a machine that it cannot reach, and ends them when it is given there.
- `--hosts` refuses a host that has a directory of its own. One that joins with its own, after it shared the study's, is no longer taken to share it.
- A coordinator whose host has missed a rise of `replicas` does not lead. etcd has one more key for that.
- A `--data-dir` whose name is not UTF-8 works.
- A study file that names another `server.etcd` is refused while the servers are up.
- `quorra feed --delete` leaves the solver's inputs alone. Without a command, it deletes only what it sent from the work
  directory, and only once the run counts.
- A file that cannot be read is no longer taken for one that is not there. One failed read could hide a rollback, stop
  a host, retire ranks, or end every running simulation.
- **Two processes never write one rank's directory,** even if the file system drops its locks, or keeps them local to each
  machine. The first start after a power cut takes 3 s longer.
- `quorra down` succeeds only once every node has stopped. With `--host` it refuses a name that is no host, and fails if that host
  runs on another machine. A rank that was replaced while it was cut off stops when it hears of that.
- **One whole host may be lost, emptied or rolled back,** however many ranks it has. Quorums, reads and the copies of each run now span two
  hosts. So **a study on two hosts needs both, even to show maps,** until you drain or replace the one that is gone. So does one on three
  hosts, of which one never returns from a power cut. `quorra drain` of such a host now needs no other command.
- The old process of a rank that was replaced no longer helps a leader to take over without the latest runs. On several hosts, maps now need
  a quorum, as commits do: half of the voters no longer show them, nor do two ranks of three with `replicas = 3`.
- A host that returns from before the study grew no longer takes the study back. It catches up; or, if it has counted runs of its own, the study
  stops and names both histories.
- A restored copy at another path leaves its original's `--data-dir` alone, even if the original was renamed, until you give `quorra restore --force`.
  A rank that missed a restore is noticed even if the backup was made while it ran.
- `quorra down` exits with 1 while a host that shares the directory has neither stopped cleanly nor answered, since it may be frozen.
- A host that goes back to when it was alone hears of the others before it serves, and stops if a solver has seen more. So a study on one
  named host resumes up to 2 s later.
- A damaged `origin`, `group` or `authority.pem` is written again, and the launchers' posts are sealed. The values in `maps.nc` have checksums, and its last 16 bytes are one of the whole file, which `quorra.open` reads to check.
- Starts take turns even where locks are local to each machine, so the slower of two neither replaces nor stops the study.
  A start that is refused no longer creates the study, opens it to a `--group`, or makes a folder in a `--data-dir`.
  `quorra up --no-wait` waits up to 5 s for a host that does not answer.
- A study is never founded a second time on other ranks, nor created over one that another machine has just created.
- The high-water mark has a checksum, is raised at a stop and on a full disk, and holds up acknowledgments if it cannot be raised.
- A drain never leaves every copy of a shard on one host because another is briefly down, slow or full. It waits for that host, and says so.
- `fully_replicated` is false from the moment that the status shows a second host, until the study can do without the first.
- A study on three hosts goes on if one that was cut off for under 30 s returns just as another leaves.
- A new study refuses a `--dir` that has files which it would overwrite, such as `runs/` or `maps.nc`. It never
  overwrites a `study.toml` or `design.csv` of yours, and a template never copies a study's directory.
- A study that is resumed with `--hosts` or `--allocation` is spread over all of them. A rank moves only to a host that is shown to see its `--data-dir`.
- `up` and `run` without `--hosts`, and commands that read, only borrow other hosts' nodes. A start that is refused changes nothing.
- A change of `replicas`, also one that follows from `ranks`, applies to a study that is up.
- A host with ranks runs a coordinator and an etcd member despite `--coordinators 0 --etcd 0`, if the study could not otherwise lose one of three hosts.
- A study that began with one rank can be drained back to one while the other host is dead, or dies. So can two of three hosts that died
  together, if their data is in reach. The status has the new member `missing_votes`.
- A `quorra server --foreground` that is killed is drained by another host. One that was killed as it drained returns with all its ranks.
- A drain from a host that is cut off does no lasting harm. Ranks that a start makes leave are drained even with `--no-wait`.
- Reading a study after a power cut no longer keeps its hosts from booting. A start stops if a host cannot look at its `--data-dir`,
  and waits 60 s, not 30, for a listed host that hangs.
- `fully_replicated` also looks at etcd, the coordinators, the ranks' hosts and `replicas`. The status has the new members `weakness`, `settled` and `replicas`.

### Wrong answers

- An OpenFOAM field with few steps and no times is spread up to the study's own end, which `quorra_study_end` gives.
- `quorra feed` awaits the files behind an HDF5 virtual dataset or link, and refuses a run that lacks one.
- The Fortran module sends a strided `associate` name rightly. It now needs Fortran 2018, as in gfortran 10.
- `quorra feed` refuses old files that follow new ones in a run's own scratch folder, and sees a solver that was left running under `mpirun` or `timeout`.
- **In C++, `run.send(field, step, values)` takes the values from `begin()` to `end()`,** so a strided view is sent rightly. For a type without those, other than Eigen's, pass its `data()` and `size()`.
- A file that a line for `sh -c` names is copied for each run, not linked, if it is small or the line redirects to it.
- A row of `""` in a table of one column is a run. A field's `fill_value` is not looked for among packed integers that name their own.
- `quorra feed` refuses a VTK file with several times, and shared files to which its solver makes a link. It reads `0p25` in a name as 0.25.
- The new C call `quorra_declare_order` lets the servers refuse a raster that an edit of the mesh has turned over, from whichever host it is fed.
- A run is refused if an input that the launcher linked was rewritten while it ran. Name a file that the runs update together as `{home}/NAME`.
- **`quorra feed` without a command refuses files that another run may have written.** Give `--own-files` if you know better.
- `quorra feed` places and checks an array by any `x` and `y` beside it, compares times in every unit and from every date, and holds VTK's text and pieces
  to what they declare. Give `--any-mesh` if such coordinates are not in the study's units. With that option, an array whose order is in doubt is sent as it is.
- Times are summed as decimals, so that three steps of 0.1 do not exceed 0.3. An export sets a GeoTIFF's old pyramids aside.
- `quorra extend` refuses a count at which the ranks would lack the memory to keep the stated error.
- **A stated error holds for the runs that counted,** at every epoch, whichever runs fail, are retried or are added. That takes nearly twice
  the state, and 2.6 times the estimator's CPU time. `quorra plan` also counts overflow in the least memory (`rank_overflow_bytes`), so slow or retried runs
  no longer stop a study. `runs.order` has no effect, and the launcher keeps to a `runs.window` only if you set one.
- **Every form of the maps states its error.** Without `error`, `stated_error` gives the worst certified bounds. Once a study has ended, live
  datasets and the page have the verdict too, from `/v1/accuracy`. So every export, and opening a study that has ended, reads each cell's bound once.
- An estimate lies within its `rank_error` in places, so a bound of 0 means exact. Some bounds are one place larger.
- `quorra feed` starts no solver whose files another run is writing, takes no `@last` step while a solver goes on in the background,
  and reads a grid's pieces with halos.
- A run's parameters come from one checksummed file, `definition`. The rows of runs that `quorra extend` added cannot be
  edited, and spare rows only while the study is stopped. A table must be in UTF-8.
- **A host that missed an edit no longer brings the old study file back,** and `quorra launch` follows an edit. `/v1/study` has `definition`.
- The ledger has a digest of the runs' rows in `design.table`, and a table that differs is refused. See `/v1/table`.
- The ledger records which settings came from the study file, so they are right after a restore and after `up --no-wait`.
  `/v1/settings` takes `from_study_file`. A `runs.count` that the servers refuse is taken back, and may be lowered.
- In JSON, a parameter that would not print back as it is written, such as `0042` or `1.50`, is a string. In Python and
  in files, a table's column of whole numbers is int64. `/v1/study` has `parameter_types`.
- A dataset keeps its epoch and its thresholds when `maps.nc` is written again, or raises `Expired`. `quorra.open`
  leaves times as numbers. Derived times have plain units, such as `h`, and `--gis` converts other units of time.
- A run is refused if it numbers a further place otherwise than the other runs, where they give centres.
- **The default design is now a Latin hypercube,** so a study file draws other parameters than it did. Sobol's points followed the
  run's number, and so a table's rows, and with many parameters each other. `sampling = "sobol"` now draws them in independent
  pairs and deals them to the runs at random. With two parameters or more, its confidence intervals are those of half as many runs.
- **The margins of sensitivity's shares are wider,** and now hold for long tails, for inputs that act together and for slightly
  correlated columns. A plain correlation gets a warning, even with a column that is not listed.
- **A tolerance is met only if it is.** Gauges have no say, every percentile of a series must meet it, and the sample has at least
  2,048 series. A sample in which fewer than 72 vary gives no verdict of "met".
- `quorra feed` refuses a run where it used to guess: at the order of files or
  cells, at times, at files that are cut short, rewritten, left over or shared, and at halos. It counts `dam2d-0001.vtu`,
  CF rasters, HDF5's fill values and packing, and vectors of fill values rightly. It uses the new C call
  `quorra_check_centres`.
- OpenFOAM's function object sends only from the solver, and at the study's own times, which the new C call
  `quorra_field_times` gives. A field without times ends with the field that ends last. A run that sends at other times than the counted
  runs did is refused, through the new C call `quorra_declare_times`. `mustConverge` judges by `residualControl`.
- `run.send` knows a `missing_value` that float32 has rounded, and refuses floats that are still packed.

### Security

- **Whoever can write a folder above a study can no longer put their files in its place,** and so run commands as its owner. Below such a
  folder, Slurm's own remarks no longer reach `solver.log`. The solver's library now needs `/proc`.
- A copy of a study that was opened to a group is refused if the copy has given its secret to another group. Each start closes `locks/` and `nodes/`
  to strangers. A stranger at the path that a study has left no longer keeps it from starting.
- A folder such as `runs` that is a link loses its default access list. In an opened study, one that another group can enter is given to the study's group.
  One that is that group's already gets the setgid bit, so that the members can read the runs in it.
- A study's directory, or a linked folder in it, is refused if your link to it leads to another user's link.
  So is a path with another user's link in the middle, if all users can write the folder that holds that link, and it is not that user's.
  If a study's `--data-dir` was named by way of such a link, stop it, and give `quorra restore --data-dir` the folder's own path.
- One viewer's waiting requests no longer shut other viewers out, nor do its connections displace the owner's. Beyond a quarter
  of the places, a viewer's `wait` is ignored.
- Only `--group` shares a study: not an inherited access list, a mode of 2750, or a primary group that others have too.
  A stranger's entry in a folder like `/tmp` is never used, as a data folder or as a word of the command.
- The programs in `build/bin` no longer load libraries from the current folder, nor `quorra feed` Python modules.
- HTTP headers without end can no longer fill a coordinator's memory.
- **Every link uses TLS.** Another user could take one over, and run commands as the study's owner, and a bit that flipped on
  the network could enter the maps. It costs about 2 ns a value at each end. `server.tls` now only turns plain HTTP off.
- A relay can no longer make one node pass for another.
- A solver that exits with its attempt open no longer crashes in OpenSSL.
- Another user can no longer crash etcd or shut its port. etcd has only Unix sockets, in a private folder in `/tmp`, and its
  member manager carries its traffic.
- Another user can no longer take a running node's port on another address of its host's name.
- A viewer can no longer fill a coordinator's memory with abandoned requests, or with a selection of no cells.

### Waits, crashes and failed runs

- `quorra plan` asks for up to half as many file descriptors again, for the exchange of shards after a failover.
- Hundreds of solvers no longer keep a new leader from hearing its ranks: a node says in its hello that it is one, and its link is opened first. The protocol is still 10.
- Python and the live page have a leader replaced whose HTTP port is shut, through the new parameter `missed` of `/v1/leader`.
- `quorra export` fails at once if its servers are stopped, and heeds Ctrl-C while it waits. On ext4 and XFS, maps are shown after any number of reboots on full disks.
- A read that only a rank with a hung disk can answer gets 503 after two minutes.
- A lent host that shares the directory is also drained if its job is suspended, or its network is cut.
- Runs that die with their launcher's host are not blamed, however long it stays off. For that, `GET /v1/attempts` takes `owner`.
- `quorra down` on a host whose clock is ahead no longer overrides the next start on another host.
- A leader that cannot call the ranks to read maps makes way for one on another host, and the status names the link.
- A leader whose HTTP port the launcher cannot reach is replaced. For that, `GET /v1/leader` takes `unreachable`.
- A pin outlasts any number of others, and a former holder's restart on another port.
- With `error`, the plan's disk and a rank's reserve allow for overflow.
- Maps can be read on wholly full disks after a reboot, and after a restart on NFS. A rank's file `room` is 0.8 MB larger, and may become its ledger file.
- A signal handler on any MPI rank can abandon a run during finish.
- `quorra run` stops and says why if the next count of `stop_at` is refused.
- Solvers call less often once an outage has lasted some seconds, so that hundreds of them cannot keep the coordinators from recovering.
- A bad sector in a file of `roster/` or `witness/` no longer keeps a study from starting. Each file of `witness/` has a `.twin`.
- On busy machines, a rank that was `slow` gets shards again once it is as quick as the others.
- **A study goes on from disk if it lacks memory,** after a lost host or when `error` overflows the plan. It still waits at a `server.overflow_memory` that you have set. Ranks report `shards_on_disk`.
- **A rank never loads more shards than its part of its host's memory holds.** If they fit nowhere, maps are still served, and the status says
  that the study waits for memory. `quorra drain` refuses to leave too little. The status gives each rank's `most_primaries`.
- **The plan's least memory is now enough,** and so is larger. The start and `quorra extend` check the same figure. The plan also shows the
  loss of a host (`rank_host_loss_memory_bytes`).
- The plan allows a rank 8 kB for each run's part of the ledger, and more with further places. A long study may be refused on a small machine.
- By default a rank has fewer `threads` than its share of the cores, if memory is short.
- A small place with many steps no longer takes many times the plan's memory.
- `quorra extend` counts a disk that several hosts share only once.
- A run that always kills its node or its launcher, or whose values never arrive, is given up. It is excused ten times first, and again after `quorra retry`.
  A launcher asks for such an excuse with the fence's new member `doubtful`.
- `quorra run` leaves another launcher's claim alone while that keeps calling `/v1/claims`, and takes over dead claims even if they hold every place.
  A claimed attempt has the new member `renewed_s_ago`.
- Runs go round several hosts that solvers cannot reach, and round a wrong MTU, for which each link from a solver opens with 9 kB.
  A stalled link is dialled again after 10 s, on any kernel.
- A signal handler may call `quorra_abandon` or `quorra_detach` during another call.
- Three ranks go on if one is lost just as another is restarted by its supervisor.
- A rank that was shed, and has recovered, is taken back on an uneven network too. A spare that falls silent loses its vote within 2 s.
- A block that cannot be read (EIO) is repaired from the other copy, like any other damage. It kept its rank out for ever.
  So is a file that cannot even be opened, synced or removed.
- A new leader can read the ledger however large its entries are.
- A start, an export or `quorra.open` waits for as long as a rank is reading its disk, and says so. It gives up on a disk that hangs.
  A recovering rank shows its `bytes_read`.
- A rank's own files no longer use up its descriptors, whatever the limit, the pins or the `tolerance`.
- Shards are cut by their bytes too, so a field with one step and a small `error` no longer aborts its rank at a checkpoint.
- **A rank whose disk or quota is full stays up and serves its maps,** late shards included, and the status names it. A rank is given
  only the shards that it has room for, and adding a rank frees a study whose disks are short.
- **Maps are served on a disk without a free block,** even after a restart. etcd then keeps its data in `/dev/shm`, and each rank has set 1 MB aside for its ledger.
- If a rank's disk hangs, other copies answer for it after 5 s, even in an idle study. If runs wait for that disk, the status names it.
- A node whose lock file has a bad sector is restarted.
- A new leader shows maps even if the ranks cannot write at all, provided that they have kept running. The status then has `serving` and names the disks.
- The disk is checked with `--hosts` too, and `quorra extend` refuses kept values that would not fit.
- A Python solver's signal handlers may raise, or call `abandon`. `finish` fails after `MPI.Finalize()`, and after 30 s
  without file descriptors. An export whose file cannot be closed fails cleanly.
- `quorra feed --start-timeout` has a default, and the feed waits at most 30 s for a file that is left open.
- `quorra server` no longer hangs after `quorra run` was killed, and `quorra up` on a host that missed the stop lets the others boot.
- `quorra run` and `up` wait for a reader of a stopped study, and `quorra view` gives way to them. A reader leaves the jobs of a
  killed launcher alone.
- A second `quorra run` is refused on a host with a directory of its own, too.
- An attempt no longer counts against its run if it was lost to waiting for the servers, to a dead or sick node, or to a
  suspension or pre-emption. A run is tried again on other nodes. Open attempts have the member `kept_waiting`.
- Cancelled and retried runs no longer stop the study, and `quorra run` takes over the claims of a launcher that has
  gone. Slurm jobs that can never start do stop it.
- A `silence_timeout` under 2 s, and a `rank_timeout` under 0.1 s, are refused.
- Hosts that are dead are not given etcd's members or coordinators. `quorra server --foreground` hands over its part when it is stopped.
- Runs go round a host that solvers cannot reach. If they cannot go round a missing link, the status names it. A leader that
  reaches too few voters, or whose host drops full-size packets, makes way for another.
- `quorra drain` counts only ranks that are up, and returns only when a drained etcd has ended.
- With `keep_values`, a record that is damaged before its backup has it no longer stops its shard for ever.

## 0.3.0

### Failed runs

- `quorra cancel` of a run that has failed used to do nothing. It now keeps the run out until `quorra retry`.

### Further statistics

- **Moments and sensitivity,** with `moments = true` or `sensitivity = [...]` in a field's table: the mean, standard deviation,
  skewness and kurtosis, and each input's share of the variance. A rank's `stats` have the new counter `code_bytes`.
- **`keep_values = true`** stores every run's values of a small field, as `FIELD_values` in Python and `maps.nc`, and at `/v1/values/FIELD`.
  `quorra export --without-values` leaves them out.
- **`runs.stop_at` and a field's `tolerance`** end a study at a declared count if its maps are good enough. Until then, the status shows that
  count as the study's total. `/v1/tolerances` gives the verdict.
- **Sampling error.** Each percentile has a 95% confidence interval for its true value, which allows for running and failed runs: the planes
  `confidence_lower` and `confidence_upper`, a map on the page, and variables of the same names with `sampling_error = true` or
  `quorra export --sampling-error`. Answers have the new member `uncounted_runs`.

### Losing a host

- A study on three hosts or more now outlives any one of them, even one with half of the ranks or more, and even just after another has returned.
- `fully_replicated` also waits for that. `votes`, in the answer to `POST /v1/drain`, can be false while the rank still has `shards`.

### Large studies

- Exports, and Python's large reads, come straight from the ranks. Like the solvers' data, they are then encrypted only with `server.tls`.
- A rank fits its logs to its disk: unless the study file sets `checkpoint_log_ratio`, it checkpoints more often where the disk is small, and
  gives up pinned epochs before they fill it. Lockgate with `error = 2` needs 18 GB a rank, where `quorra plan` asked for 31. The plan
  shows the disk while a rank is out, with the shortest logs, and for handoffs.
- A study of 480 ranks no longer stalls its leader, or floods its solvers with routes when shards move. After ranks have left or joined, a run needs at most about two flows for each rank, where it could need fifteen.

### Installing

- `scripts/bundle` makes one archive that runs on any Linux without root, with etcd, the headers and the Python package. Its `activate` no
  longer puts other libraries on the solvers' `LD_LIBRARY_PATH`. `pip install` gives the `quorra` command too.
- The solver's library needs only glibc 2.34. `-DQUORRA_LIBRARY_ONLY=ON` builds it alone.
- An `etcd` beside the `quorra` program is preferred to one on the `PATH`.

### Directories, copies and start-up

- **A claim is a token.** `POST /v1/claims` gives each granted attempt a `claim`, and a launcher of your own should set
  `QUORRA_CLAIM` to that. An earlier study's job is then refused, however it names the directory. The attempt's bare number
  still works together with `QUORRA_TIMELINE`, which Quorra's own launcher no longer sets, but is refused without it.
- **Reading a study never changes its secret.** Through a second mount, such as sshfs, `quorra.open` and `export` took a
  running study for a copy, and started second servers on its data, which lost runs. A directory that looks like a copy is
  now refused until you `quorra restore` it, or overrule the guess with `QUORRA_ORIGINAL`. `quorra.open` gives its
  `maps.nc`, with a warning if that may be stale. A solver that is given a copy now sends to the original.
- **`quorra restore`** needs `--force` if the study seems to be running. It uses ranks' folders that were copied into `nodes/`
  only with `--gathered`; before, stale ones could drop runs. Where hosts have their own directories it also starts the
  host, under a new name if you give `--host`, and writes the invitation.
- **Use the new `quorra boot` in boot scripts.** Repeating `quorra server` can add ranks, bring back a drained host, or restart
  a stopped study.
- A host that returns with an old or empty directory or `--data-dir` catches up without `--replace`.
- The folders above a study or its `--data-dir` earn at most a warning, so `QUORRA_GROUP` is seldom needed. Files below a
  setgid folder keep its group. A colleague can open a finished study.
- A reader that has started a study no longer stops it if `quorra server` was given meanwhile, or if its other hosts have yet to boot.
- Live maps follow a `[mesh]`, `[time]` or units that are corrected while the study runs.
- Moving a running study to another file system can lose runs, whatever the guide used to say. Stop it first.
- `quorra down` waits for the other hosts, and exits with 1 if some did not answer. No other command passes its order on.
- A clock before the year 2000 no longer stops a study.

### Fields

- **Derived fields:** the peak, the lowest, the time of the peak, the arrival time and the time above a threshold, with no change to the
  solver. Their source need not be kept. "Never" is infinity, and `"never"` in JSON.
- A field may have its own place (a wall, or a mesh's nodes), steps, gauges and thresholds, and may say what NaN stands for. Times may be uneven.
  A mesh's file may be a `.vtp`. Solvers have `attach_place`, and `/v1/study` and `/v1/mesh` describe the places.
- OpenFOAM sends patches, uneven times and steady runs.
- A field may no longer be named after another with `_steps`, `_times` or `_thresholds` added, nor after a place with `_cell`.

### In and out

- **`quorra feed`** runs a solver that only writes VTK, XDMF, NetCDF, HDF5 or SELAFIN files, and sends them as they become whole.
  A `runs.command` that begins with `quorra` means the study's own program.
- **Files for a GIS:** `[mesh]` takes a `crs`, and `quorra export` writes GeoTIFF, or with `--gis` a NetCDF raster or UGRID. `--step` exports one step.
- **meshio reads the XDMF.** A grid is now written cell by cell, and a flat one is no longer one cell thick. An array's units are its attribute `Units`.
- **Gauges' exact percentiles** are in Python, NetCDF and XDMF, as `depth_at_gauges`. No field may now be called `gauge`, or another's name with `_gauges` or `_at_gauges`.
- **The page** slices in any plane, shows a curved surface from any side, and gives gauges' exact percentiles and the stated error. You can set
  the vertical exaggeration and the dry cutoff, and hide the mesh lines.

### Faults

- Deleting `locks/` under `quorra run` no longer restarts the servers and the runs in flight, or makes the command hang at its end.
- **No acknowledgment waits for one rank.** Other ranks keep its values meanwhile, on at most `server.handoff_disk` of their disks.
  A map of its cells now waits until they have caught up, where a backup used to answer at once while acknowledgments stood still.
- **A silent leader is replaced after 2 s,** and the launcher and the commands follow within a second, where they waited 15 s.
- A study no longer waits for a lost rank that was only about to become a voter.
- A rank rereads what it has left of a shard before that counts as a copy again. Damage there could leave a run with one sound copy.
- **A slow rank loses its shards after about 5 s,** however much it stores. A rank that others cannot reach is now `slow` too,
  where it used to be shown as `down`.
- **Each rank's backups stay evenly spread** after faults, drains and joins, so that no one rank inherits most of another's shards.
- `quorra status`, the page, `/v1/status` (`late_shards`) and the metrics name the late shards, and the rank that is their cause.
  The leader's log has each move and copy, with its time. `POST /v1/drain` also counts the rank's `handoffs`.

### Speed and memory

- Coordinators, etcd and supervisors use a third of the processor time that they did. In a study of more than 32 runs at once, one that is far from its end
  reports every few seconds, so its progress in the status may be 6 s old, and if its machine vanishes it is given up up to 5 s later.
- `scripts/bench paced` measures a study at its real pace, and can time Melissa beside it.
- **Counting a run no longer rewrites the estimators,** and a rank keeps one copy of them instead of two. Constant cells take about a byte
  each. Estimates differ a little from 0.2.0's, and are as accurate; sorted order and whole numbers are more accurate.
- Dry and other constant cells are left out on the wire and in staging. The spillway sends 1.4 bytes a value, for 4.
- By default a rank stages 24 runs, or 512 MB, instead of taking half of its host. In a study of more than 32 runs at once,
  a solver calls the ranks only when its run is near its end.

### Runs

- **`scheduler = "packed"` runs many runs inside one batch job,** under Slurm, Grid Engine, PBS, LSF or OAR. `quorra launch` adds further
  jobs as the queue grants them. `--allocation` works under all five, and takes `--server-nodes`.
- **The next run starts when the last has sent its final step,** memory permitting, so more than `concurrency` solvers may exist for
  a moment. Under Slurm, the next job is submitted at the acknowledgment. `runs.overlap = false` turns both off, as for licences.
- A large study reaches its concurrency in about a third of the time, unless it states its error.
- The final report says what share of the solvers' cores' time was computing over the whole study, and where the rest went.
- `quorra cancel RUN` gives up a run. `quorra status` and the page point out runs that are far slower than their peers.
- A run whose data is refused twice for the same reason is given up at once.
- `runs.remove_work_dirs` deletes the work directories of counted runs as the study goes.
- Parameters may be `triangular` or `log-pearson-3`. Percentiles that look like fractions get a warning.

### Accuracy

- **`error = 2` in the study file** states an error that every cell will keep. It
  replaces `estimator = "bracketed-wide"`. `quorra plan`, the report and `maps.nc` give the statement, and `quorra run` and
  `quorra export` exit with 3 if a cell misses it. With it, `thresholds` are counted exactly.
- The new key `server.overflow_memory` limits what a stated error may take beyond the plan.
  Ranks report `overflow_bytes` and `overflow_budget`.
- **A float32 field's bound on the rank error is tight again.** It now counts ranks among the values as sent,
  each rounded to float32, so round yours before you check it. A
  percentile at float32's resolution has the bound 2⁻¹²⁶, instead of a wide one.

## 0.2.0

### Copies and backups of a study

- The new command `quorra restore` restores a backup. You also need it after moving a study to
  another file system, if the study uses `--data-dir` or has a directory on each host.
- A copy of a study's directory can no longer join its original. When you start or view a copy, it gets a new secret,
  which begins a new timeline. To add a host, use `quorra invite` instead of copying
  the directory.
- A copy is refused if its ranks' data is elsewhere, or if `nodes/` or another folder that Quorra writes in is a link
  that leads out of it. `examples/own-launcher` refuses any copy.
- Jobs get the variable `QUORRA_TIMELINE`, so that another study at the same path refuses them.
- Slurm's job names, the folder under `--data-dir` and the keys in etcd are now named after the timeline, instead of the
  study's id.
- Solvers, launchers, standby coordinators and other clients no longer follow a leader that is behind what they have
  already seen. For this, HTTP answers have a new member, `bookmark`, which any request may send back.
- A copy is synced to its disk before it serves, so a power cut just after a restore costs no run.
- If its study's directory is deleted or replaced, a solver gives up at once, with an unknown outcome.

### Directories, hosts and limits

- Every command, the solver's library and `quorra.open` refuse a study's directory
  that another user owns or can write. The same goes for the files in it, the folders and links that lead to it,
  `--data-dir` and invitations. The new C call `quorra_check_directory` makes only this check.
- A new study's directory is private. `--group NAME`, on `run`, `up` and `server`, opens it to a group, and
  `QUORRA_GROUP` names a group that you trust.
- Whatever the umask, other users cannot write anything that `quorra` or its solvers create. An invitation that others
  can read is refused.
- The page's link is no longer printed into a file that other users can read. If a script takes the link from a log,
  make the log private, or read `quorra status` through a pipe.
- An export no longer follows a symbolic link at its temporary name.
- A lock on `maps.nc` no longer stops `quorra.open`.
- A launcher that runs as root no longer mistakes another user's process for its job.
- It is now safe to repeat `quorra server`. It adds nodes to a serving host only if `--ranks`, `--coordinators` or
  `--etcd` asks for them, and it never adds any to a host that has stopped.
- A machine that has the name of one of the study's hosts, but none of its data, is refused until
  `quorra server --replace` names the ranks that are to start empty.
- `run`, `up`, `export` and `view` no longer stop a study that was already up on other machines when they began. These
  commands and `server` refuse to start a host that is already running on another machine, as when a study on loopback
  is seen from a second login node.
- Running nodes take their locks again if `locks/` is deleted. A study that is moved while it runs can be started at
  once at its new path.
- Starting a study now fails if its nodes keep failing in the same ways. In a new directory, `quorra server` refuses an
  invitation if none of its hosts answers within 15 s.
- If a new host fails to start as it joins a running study, it is stopped and retired, unless one of its servers has
  already run.
- If `ulimit -n` is too low, runs now wait to be admitted, and no node dies. `quorra plan` says how many
  file descriptors a server needs, as `descriptors` in its JSON. `run`,
  `up` and `server` warn if there are fewer, and refuse a limit below 256.

### The HTTP API and its clients

- Every coordinator now speaks HTTPS, and `D/authority.pem` always exists. Plain HTTP still works on the same port,
  unless `server.tls` is on. But a plain client cannot tell a coordinator from another user who has taken its port, so
  change your scripts to `curl --cacert D/authority.pem https://...`.
- The commands, the launcher, standby coordinators, the Python package and `examples/own-launcher` always use HTTPS, and
  trust only the study's certificate authority. They refuse answers that are malformed or out of range. They cannot talk
  to the servers of an earlier version.
- A standby no longer passes the caller's credential on to the leader.
- Session tokens and the `Quorra-Instance` header are gone. Send the secret over HTTPS instead.
- `quorra.open(link)` no longer needs `authority`, even with `server.tls`, and no longer trusts the system's certificate
  authorities. A tunnel or proxy must pass TLS through unchanged.
- The API accepts the new headers `Quorra-Url`, which may give the status 421, and `Max-Forwards: 0`. The body of a 401
  now holds the study's certificate authority, signed.
- Long answers of `/v1/runs` and `/v1/attempts` now take turns, and a request gets 503 after waiting 10 s. Before, many
  readers at once could exhaust the leader of a large study.
- Building needs libcurl 7.87 or later. It no longer needs cpp-httplib, http-parser, standalone Asio or zstd.

### Solvers

- A solver may give its cells' centres when it attaches. It is then refused
  if its mesh is not the study's `[mesh]`, or not that of the other runs.
- OpenFOAM always gives its centres, so `[mesh]` must be in the solver's coordinates. If the runs' meshes differ in
  shape, add `compareMesh no` to the function object.
- OpenFOAM refuses a field that has values only on the boundary, such as `wallShearStress`, and the result of a function
  object that has not yet run in this time step. It also refuses extra words after a field's name, which it used to
  ignore.
- Python refuses masked values and ids, fill values, packed numbers that were not decoded, arrays whose shape differs
  from that of the ids, and numbers that would be rounded or would overflow. Values that are not real numbers now raise
  `BadInput` on every MPI rank, instead of `TypeError` on one.
- A forked child no longer hangs as it exits, and no longer holds its parent's connections open. Its calls on an
  inherited handle do not affect the parent's attempt.
- The new C call `quorra_refuse_send` lets a language binding refuse a send on every MPI rank.
- The new C call `quorra_directory_is_copy` tells a copy of a study from its original. `quorra.open` uses it, and so now
  follows the same rule as the commands.

### Results

- A float32 field's bound on the rank error is now true of the doubles as they were sent. It is wide where float32
  cannot tell the runs apart, as at any constant but 0, and somewhat wider than before elsewhere. It is no longer 0 for
  the first 32 runs. Zeros, and fields that are sent as floats, keep their bounds. Estimates, intervals and extremes are
  unchanged.
- Percentiles that are at float32's resolution are counted separately,
  with a warning, and are left out of the worst and typical bounds. `/v1/accuracy` counts them in `at_resolution`, and
  gives a `bound` of nulls if no other series remains. In Python, `quorra.at_resolution` finds them.
- The results now say which runs failed. `maps.nc`, XDMF exports and `quorra.open`
  have `failed_run`, `failed_parameter_NAME` and `planned_runs`, and a `warning` if any run failed. `/v1/snapshot` has
  `planned_runs` and `failed`.
- `/v1/study` has `study_id`.
- The study file refuses more field names that would clash in `maps.nc`. They are `failed_run`, `threshold`, any that
  begin with `parameter_` or `failed_parameter_`, and another field's name followed by `_exceedance`,
  `_exceedance_lower` or `_exceedance_upper`.
- `quorra.open` and `quorra export --if-stale` write `maps.nc` afresh if a backup has been copied back, or if the study
  file, the table of parameters or the mesh has changed. For this, the file has the new attributes `bookmark` and
  `made_from`.
- A study keeps a copy of its mesh's file in `meshes/`. A corrected file takes effect at the next `run` or `up`. A host
  that has no copy uses the original file only if that file has the fingerprint of the study's mesh.
- When a study stops, an open dataset goes on reading from `maps.nc` if that holds its epoch. Otherwise a read raises an
  error at once. The new `epoch_bookmark` of `/v1/snapshot` tells that epoch from one of the same number after a
  restore.
- The tutorial's times were one step too early, and the demo's half a step. Both are corrected.

### Failures and recovery

- A rank that had just fallen silent could be made a voter on the ledger, after which the study waited for
  `quorra server --replace`. The voters now change only after the ranks concerned have shown that they are alive.
- An outage or a change of leader now pauses the clocks of `silence_timeout`, `step_timeout`, `rank_timeout` and a
  shard's move, instead of setting them back to zero. So a dead run is started again even if leaders keep failing.
- The launcher no longer gives up a solver that could not attach because the servers were out of order.
- A study can no longer be begun a second time by mistake. That could happen if its first leader died just after
  beginning it, and etcd and a rank's disk were lost too.
- A drained rank retires only once the deletion of its shards has reached the disk. Before, it could leave their files
  behind.
- `quorra drain` returns only when the study is serving without the drained nodes, so you can switch their machine off
  at once. It fails if that has not happened within a minute. The answer to `POST /v1/drain` has the new member `votes`.

### Versions

- The C header has `QUORRA_VERSION` and its three numbers, the library has `quorra_version`, and Python has
  `quorra.__version__`. compatibility.md says what a later release keeps.
