# What the mends cost

Release 0.4.0 keeps every mend, whatever it cost. This page gathers the larger costs. Each bug's own page has the rest.

## Speed

**In a small trial, the servers took in about 30% fewer values for each CPU-second, and the solvers' library needed three times the CPU time for a value.**
[TLS on every link](relay-takes-over-authenticated-link.md) is the likely cause. Nothing was profiled or tuned. 0.4.0 has not been timed at full size on an idle machine.

The trial compared 0.3.0 with `43ccd4c` on a *busy* machine of 32 cores, at load averages of 30 to 60. Every answer was right.

| Benchmark | Figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `throughput`: the median and range of three runs each, in turn | Million values a server CPU-second | 93 (89-101) | 64 (63-66) |
| | Million values a client CPU-second | 583 (551-599) | 182 (176-183) |
| | `ack_p99_s` | 0.70 (0.66-1.26) | 0.59 (0.55-0.99) |
| | The servers' peak memory, GB | 1.72 (1.72-1.74) | 1.74 (1.73-1.74) |
| `paced`: one run each, side by side | Million values a server CPU-second | 34 | 28 |
| | `ack_p99_s`; a rank's peak, GB | 0.11; 1.1 | 0.15; 1.1 |
| `paced --error 2`, likewise | Million values a server CPU-second | 17 | 26 |
| | `ack_p99_s`; a rank's peak, GB | 0.25; 1.9 | 0.21; 1.8 |

```sh
scripts/bench throughput --runs 600 --ranks 2 --threads 2 --concurrency 8 --checked-pairs 500
scripts/bench paced --cells 60000 --concurrency 30 --windows '' --window-s 40 --no-pin --no-sink
```

These `paced` runs cover only a study's first 80 runs, so **they do not show what a stated error costs later.** Over 4,000 runs, its fold alone takes
[15 ns a value for 5.8](failed-runs-break-stated-error.md).

### A larger trial, which 0.4.0 did not finish

On an idle Zen 3 of 32 cores, each round ran `throughput` at full size, and then both forms of `paced` side by side, with
`--cells 167000 --concurrency 100 --windows 400 --window-s 20 --no-sink`. 0.3.0 took 220 to 229 s for a round. **All three rounds of `da65665` were cut off
at the limit of 300 s, and left no figures.** By then each had used 1,740 to 1,870 CPU-seconds, against 1,000 to 1,120 for a whole round of 0.3.0.
Played once each on the busy machine, all three finished with right answers: `throughput` in 53 s, at 85 million values a server CPU-second, 126 million
a client's and an `ack_p99_s` of 7.4; `paced` in 187 s, and 220 s with `--error 2`. So it was probably slow, and not stuck. These are 0.3.0's medians and ranges, for whoever repeats it.

| 0.3.0 | Million values a server CPU-second | A client CPU-second | `ack_p99_s` | Peak memory, GB |
|---|---|---|---|---|
| `throughput` | 121 (109-126) | 273 (244-286) | 3.6 (3.2-3.9) | 5.5 (5.3-5.9), for all servers |
| `paced` | 92 (88-95) | | 0.28 (0.18-0.38) | 3.1 (3.1-3.2), for a rank |
| `paced --error 2` | 55 (50-55) | | 0.44 (0.35-0.64) | 4.6 (4.5-4.6), for a rank |

## Other costs

Sizes are for 4,000 runs with `error = 2`. Lockgate's are from `quorra plan`, and were not measured.

| Kind | Cost | For |
|---|---|---|
| Memory | A series takes 482 bytes for 258, and 578 for 309 at its peak. With retries the peak fell, from 3,878 to 924. | [Failed runs](failed-runs-break-stated-error.md) |
| | Lockgate's least memory is 1.48 TB for 394 GB, since the plan now counts overflow too. So a machine accepts a study of about a quarter the size, unless `overflow_memory` is lowered. | [Slow extreme runs](slow-extreme-runs-spend-overflow-budget.md) |
| | A link holds 64 KiB in the middle of a record, which the plan leaves out. | [TLS](relay-takes-over-authenticated-link.md) |
| | A field with a tolerance keeps the values of up to twice as many series. | [Too few series](tolerance-is-judged-on-too-few-series.md) |
| Disk | The log takes 1.05 bytes a value for 0.87. Lockgate's most disk is 2.4 TB for 1.3. | [Failed runs](failed-runs-break-stated-error.md) |
| | Each rank keeps a reserve of 256 kB more than its ledger. An unreadable file stays until the next checkpoint. | [Short of disk](rank-that-is-short-of-disk-kills-itself.md), [unreadable blocks](unreadable-block-is-never-repaired.md) |
| Availability | **A study on two hosts needs both, even to show maps.** On three, a power cut from which one never returns needs `quorra drain`. | [An old disk](one-host-on-old-disk-outvotes-rest.md), [stale answers](replaced-host-gives-stale-answers.md) |
| | Nothing is acknowledged while `witness/` cannot be written, or served while it cannot be read. An unreadable file in `roster/` keeps its host from starting. | [Unwritten](unwritten-mark-hides-rollback.md) and [unreadable marks](unreadable-mark-hides-rollback.md), [the roster](unreadable-roster-is-taken-for-none.md) |
| | An absent host keeps its votes for 30 s, in which a reboot of another waits. | [An absent host](absent-host-loses-its-votes-too-soon.md) |
| | The first start after a reboot waits 3 s. A start waits up to ten minutes for a reader, and twice `--timeout` for a disk that hangs. | [Dropped locks](dropped-locks-start-each-rank-twice.md), [readers](reader-makes-next-job-fail.md), [slow reading](start-gives-up-on-rank-that-reads-slowly.md) |
| | A paused manager cuts off its member of etcd. A burst of callers is let in at half the speed. | [etcd's crash](one-tls-handshake-crashes-etcd.md), [strangers](strangers-handshakes-unseat-leader.md) |
| | Each new trial of a host that solvers cannot reach holds up runs for some seconds. A leader that makes way may take with it maps that it could still show. | [An unreachable host](host-that-solvers-cannot-reach-stalls-runs.md), [half the voters](leader-with-half-voters-never-yields.md) |
| Statistics | A study file draws other parameters. For one smooth model, the real error of p99 is twice what it was. With Sobol's points, intervals are about 1.4 times as wide. | [Drawn parameters](drawn-parameters-follow-tables-pattern.md), [intervals](default-design-breaks-confidence-intervals.md) |
| | Sensitivity's margins are several times wider for skewed responses. | [Heavy tails](margins-leave-out-heavy-tails.md) |
| Feeding | A `.vtu` of a million cells took 1.1 s a step for 0.45, on a busy machine. Files with doubtful axes or times are refused. | [Meshes](only-one-fields-files-are-checked-for-mesh.md), [axes](netcdf-grid-is-fed-upside-down.md), [times](numbered-files-are-fed-in-reverse.md) |
| Formats | **An earlier release's study is refused.** The directory, the roster, `witness/`, the locks, etcd's keys and a stated error's state have all changed. The roster can no longer be edited by hand. | [The directory](edits-in-studys-directory-go-unchecked.md), [the roster](damaged-roster-spreads-to-every-host.md), [the mark](damaged-high-water-mark.md), [the ledger](ledger-with-large-entries-cannot-be-read.md) |
| Protocol | Every link uses TLS, and opens with one more round trip. The hello, reports, directives and routes have changed, so solvers need this release's library. | [TLS](relay-takes-over-authenticated-link.md) |
| | **The secret is accepted only over HTTPS.** | [Plain HTTP](secret-is-accepted-over-plain-http.md) |
| | `fully_replicated` is false in more cases. A script that waits for it with one replica must wait for `settled`. | [One replica](fully-replicated-with-one-replica.md), [etcd's members](fully-replicated-does-not-look-at-etcd.md) |
