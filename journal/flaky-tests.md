# Tests that failed now and then

**The problem.** One run of the suite failed, where many had passed: `quorra server --foreground` was
sent SIGTERM, and its nodes ran on. A suite that fails one time in twenty teaches people to run it
again, and each such failure may be a bug that a user will meet.

## The first cause, and its kin

The command caught signals only once its supervisor had put its address in the roster, which a node
did up to 100 ms after it had started. The host could be healthy before that. A test that sends the
signal just as the supervisor is spawned failed at once, and did so for `up` and `run` too, for another
reason: a node counts as running while it holds its lock, so a stop overlooked a supervisor that had
been spawned and had not yet taken it. Reading the code showed the same gap at the other end, since a
node dropped its lock just before it exited. Now a `Restarter` waits for its newborns whenever it is
destroyed, a lock is left for the kernel to release, and a node is in the roster before its loop runs.

## How to find the others

| Method | Runs | Failures |
|---|---|---|
| The system tests in a loop, at load averages of 37 to 94 on 32 cores | 11 of about 130 tests | none |
| The system tests and the audit on 2 cores | 1, of 15 minutes | none |
| ThreadSanitizer, on system tests and the audit's faults | 113 tests | none |
| **Random stalls at chosen system calls** | 3 | 6, from two bugs |

We expected load to be enough. It is not: the scheduler is fair, and slows all processes alike, while
these races need one process to be late by a tenth of a second. `scripts/shake` preloads a library that
does just that. Stopping processes with SIGSTOP was the other way that we thought of, but the tests use
that signal themselves.

One of the two bugs was a study with one rank that could not resume on four, which was being mended
already. The other aborted `quorra run` as it resumed. A leader listed a coordinator of the last start,
which was not running yet; such a node had no `problem` in the status, and reading it failed an
assertion. After these were mended, eight shaken runs in a row passed.

## Two tests were wrong

- **A rank comes back on its old port**, unless that has been taken; and another test's node could take
  it, in the two seconds that it was free. This is the one explanation that we found, and we did not
  catch it in the act. The test now runs at a loopback address of its own.
- **The checker must notice a run folded twice in one cell.** It failed on one of 76 records. With 27 to
  29 runs, that fault left every bit as it was in 37 to 53 cells of 100; with 36 or more, in none. The
  checker was right that there was nothing to see. The test now alters a cell where the fault shows.

## What fuzzing found

We added six targets for parsers that had none. That makes 15, and three minutes of each found two things.
A damaged `ending.json` ended `quorra run` with a JSON library's message. And a request with an empty
chunked body, arriving in pieces, aborted the coordinator on a wrong assertion in Beast 1.74. That
target was an old one: the three seconds that the suite gives it had never got so far. We turned
Beast's assertions off in that one file, and AddressSanitizer finds nothing behind them.

## A port taken from etcd

One full run failed with a study that could not resume: etcd exited at every start, a hundred times. Its
client port is reserved by a socket that does not listen, which keeps the kernel from handing it out, but not a
process that asks for that very number, as a restarting node does. The keeper renewed its peer port and never
this one, whose URL it had announced. It now exits, and its supervisor starts another.

## A deleted lock is not a released one

The test that deletes `locks/` under `quorra run` hung in 2 of 49 tries. The supervisor and the launcher took the missing
`locks/run` for the command's death, in the 350 ms before it is put back. Nearly always they stopped, with every server and
solver, and the command started them again, so the test passed: in 8 of 8 probes the runs in flight were lost. When the stop
came after the last run, nothing restarted the servers, and the export waited for them.

Now only a file that is there and free shows a death, and a lock is taken again before it gets its name. A grace period
would not do, since `quorra run` does not look after its lock while it exports. The price is that a command which is killed
while its file is missing leaves the servers up, until `quorra down`. A supervisor without a file gets ten seconds before
its nodes start another, and a stop first waits for nodes to take their locks again.

The test of a full directory failed in 1 of 65 tries, because `quorra up` succeeded: one free block is enough to replace
small files in turn. We suppose that a file was being replaced just as the disk was filled. The test now fills it again once
the study has stopped.

## A test that depends on those before it

Workers used to take the tests in blocks, and a few were left with long ones for the last 7 of 20 minutes. Now they take one at a
time, the long ones first (`tests/support/order.py`). That mixed the files, and four tests that read documents failed to decode them.
VTK's legacy reader leaves its process in the "C" locale, so it mattered which worker had read a `.vtk` file. Each test now gives the
locale back. We compared each worker's folder, environment, limits, umask and signal handlers before and after every system test, and found
nothing else that lasts.

Four tests count 4,000 or 6,000 runs, and had no bound but pytest's 300 s. They took up to 192 s on a busy machine, and up to 502 s under
`scripts/shake`, without ever standing still. They now fail after 30 s without a counted run, and pytest gives them 900 s.

## A remedy that was named too soon

A study that outgrew `overflow_memory` named that setting at 152 runs, and a second later had counted 157. The test was right. The status
repeated each rank's latest report, and that can be overtaken in two ways. A state is largest just before a block ends, and may be within its
budget again once it has been settled. And the leader proposes the next epoch while the ranks settle the last, so one more may count after a
settling that made the state larger. A simulated study that reads the status after every event showed both at once.

A rank now also says whether its states may yet shrink. The remedy is named only if they cannot, its report knows the newest epoch, and nothing
is proposed. Proposals stop just as early as before, so a rank still passes its budget by at most the epoch under way.

## A margin that depended on the order of the runs

The page's test of sensitivity expected a margin below 2%, and once read 2.0%. Eight threads sent its 64 runs, and the estimate depends on the
order in which they count: four shuffles gave 1.884% to 1.906%, and the page rounds a margin up. The runs now count in order, which gave 1.890% in both trials.

## Three failures in one run under load

- **A launcher outran the test that meant to kill it.** The test killed `quorra run`, asked for the launcher's process id, and killed
  that. In between, the launcher saw that the command had died, and rightly gave up both runs: their logs said "the study was stopped".
  The test now pauses the launcher first, as `test_one_model.py` already did.
- **`cp -a` of a running study met a file that had just been renamed.** It was the draft of a coordinator's mark. Seven more copies of a
  running study's files also had to succeed outright. They now use `tests/support/backups.py`, which accepts only the complaint that a
  file changed during the copy.
- **`quorra plan` counted too many inodes.** A crowded folder above the study, such as `/tmp`, gets one dead end with a name for each
  entry. The plan counted two inodes for each such folder, and said 1,438 for two trees of 240. So the test failed whenever `/tmp` had more
  than 32 entries, or pytest's own folder more than 256. The plan and the tree now ask the same function. The test makes such a crowd
  itself, and measures the attempt's own tree, since a spare may be in the making beside it.

## A refused edit was applied all the same

`quorra up` stores an edit, starts the servers, asks them whether the new command would mix two models, and withdraws the edit if so. But the
supervisor also takes a stored edit to the ledger, for the sake of `--no-wait`, and looks for one four times a second. Once, at a load of 130, it
came first. The command said that the edit was refused, and when the user put the old command back, that was overruled as "another copy's" edit.
Pausing the command until the servers were healthy repeated this. `quorra run` was safe, because the supervisor waits for the holder of
`locks/run`. A `quorra up` that changes the model now holds `locks/model` for the same purpose.

## A port that was free at only one address

Two tests of relays took any free port at 127.0.0.2, and then listened on the same port at 127.0.0.1, where another test once had it. With 2,000
ports of 127.0.0.1 in use, 27 of 150 tries of the relays' tests failed. They now reserve a port at every address first, and none of 150 failed.

## What stalls did not explain

With `scripts/shake`'s library, we ran about 1,300 of the shorter tests once each. One failure remains unexplained:
`test_the_study_resumes_with_its_own_nodes[run_that_names_no_host]` failed once, its output was not kept, and 15 more tries passed. Its checkout was
being updated at that moment. `test_a_solvers_own_libraries_are_not_the_watchers` always fails under that library, which needs the `libstdc++` that
the test spoils.
