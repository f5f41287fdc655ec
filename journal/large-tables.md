# Large tables

## The problem

A study with a table of a million rows and five columns, 45 MB in all, started 1.5 runs a second. Its first run came after 75 s, a resumed study took about 50 s, and `quorra plan` took 14 s. Every node spent about 5 s and 600 MB on the table at each start.

A profile and a log of every allocation over 8 MB showed five causes.

1. Each value was a `std::string`, in a vector for each row. `draw_parameters` copied them all, even when it was asked only for the names, which the model's check did several times for each attempt.
2. Each attempt got its own copy of the file, whether or not its solver opened it.
3. One `quorra run` read and checked the directory's `definition` about thirty times, and copied the text whenever it copied a `Study`.
4. The table went to the leader as hexadecimal in JSON.
5. The leader writes it into etcd, through etcd's JSON gateway.

## Options

| Option | Outcome |
|---|---|
| Keep the values in one block that all copies share, with a 4-byte offset for each. | Chosen: `TableRows`. A copy costs nothing, so no caller needs to be careful. |
| Convert the table into an indexed file, and map that. | Not built. It adds a stored file that can be lost, damaged or stale on each host. It would save each node the 0.6 s or so that parsing still takes. |
| Give ranks no table at all. | Not built. The ledger has the text, and every rank keeps the ledger. Scenarios, weights and sensitivity are all worked out while the study's file is parsed. |
| Remember the last large table that was parsed, and the last large `definition` that was read. | Chosen. The first is known by its checksum, and the second by the checksum that ends its spare, so neither can be stale. To pass one `Study` down through every caller would have touched all of a start. |
| Check a user's table without keeping its rows, if each column is plainly all numbers or all words. | Chosen. Any other table goes through the full check, as before. |
| Give each attempt a link to one copy of the table. | Not built, since a run could write through it. A table of over 256 KiB that no script names is a dead end, and is copied only once a run has tried it. |
| Call etcd by gRPC, or keep the definition out of etcd. | Not built: see "What is left". |

## What each change gained

The runs have 2,048 cells and 4 steps, take no time, and go 200 at once. All processes shared four cores of a machine whose load was 50 to 110 on 32 cores, so the times are long and vary widely. The first row is from a quieter machine. Each figure is one trial, and the study was on ext4.

| With a million rows | Runs a second | First run | Resuming | `plan`, CPU | Launcher | A rank |
|---|---|---|---|---|---|---|
| Before | 1.5 | 75 s | about 50 s | | 2,611 MB | 600 MB |
| Shared rows, and no unused copy (causes 1 and 2) | 41 | 46, 39 and 32 s | 19 and 16 s | 7.4 and 5.0 s | 587 MB | 296 MB |
| Shared text, one read, raw pieces and the quick check (3 and 4); the model's evidence | 48 and 48 | 21, 22 and 21 s | 9.6 s | 4.2 s | 298 MB | 241 MB |

The changes within one row were not timed apart.

On ext4 the rate mostly showed how long the kernel took to find free inodes. With the study in memory, a million rows gave 83 and 80 runs a second, and 20,000 rows gave 68 and 73, alternately. So the table's size no longer matters. Before, 20,000 rows gave 46.

## The model's evidence

After each attempt's files were copied, `ModelFiles` planned a whole tree again for each scenario, to see whether the user had been editing. It now keeps what its last look went by: the size and time of each file, the target of each link, and the time of each folder of code in place. If all those are the same, so is the model. It still looks in full once a second, and whenever an attempt is given a new file. The model's checks are now about 5% of the launcher's time.

## What is left

[A later page](short-runs.md#the-tables-way-into-etcd) takes up the first of these.

- **The first start waits for etcd.** The gateway took in about 5 MB of table a second, which was 13 s of the 21. [gRPC](by-the-second.md#grpc) would shorten that, but it works in fewer places. The better mend is to keep only the digests of the pieces in etcd, which changes what a new leader may rely on. A resumed leader spends about 2 s reading the table back.
- **Most of `plan`** is now its trial of the estimator, which does not depend on the table.
- **Each run costs the leader about 5 ms,** of which three quarters are the key exchange of its connection. At 200 runs a second that is one core.
- A solver that opens the table by a relative path still gets a copy for each attempt. One that is given `{home}/FILE` gets none.
- A separate table of weights is checked in every node, with a string for each value.

## A wrong guess

We expected the run book, the claims and the spawning of jobs to be next. At these rates, 95% of the launcher's main thread went to preparing work directories, and about 1% to spawning.
