# Timers that outlast outages

**The problem.** An outage set every attempt's silence to zero, and a new leader began from zero. That was meant to
protect live solvers. But with the leader killed every 20 s, a dead run's 30 s never passed, although the study served
nearly all the time. The hour of `step_timeout` needed only one outage an hour to be put off for ever, and the 30 s
deadline of a shard's move had the same fault, as had a long `rank_timeout`. The launcher's time to attach had the opposite one: it ran on through an
outage, and gave up solvers that could not have attached.

**The rule.** An outage stops a timer, and does not restart it. The question was who remembers the time when the
leader dies. These were weighed, and at first only the last was built.

| Kept by | Why not |
|---|---|
| The solver | A dead one cannot say how long it has been silent, so a second mechanism would be needed. |
| The ranks, in memory | Lost when everything restarts. |
| One etcd key, overwritten | Lost with each new generation of etcd. |
| The ledger | It only grows, so writes must be rationed. |

A silence is written when the ledger's figure is off by a quarter of the leader's age, or a thirtieth of the timeout. A
leader that dies young has therefore written often, and one that lasts writes seldom. Times under 3 s are not written.

**What failed: both timers in the ledger.** We had turned down the solver because it would need a second mechanism, and
trusted the rationing. But a solver in a long step is making no progress too, so each step was written down, and then
cleared. A review counted 412 entries for 200 steps of 150 s, against 24 before, in a ledger that is never compacted. Our
test of the ledger's size had allowed 250 entries for a single step.

The two timers differ in a way that we had missed. Silence concerns only solvers that are in trouble, so it costs a healthy
study nothing. Lack of progress is held only against a solver that is alive, so that solver can remember it.

| Time without progress | Verdict |
|---|---|
| Written to the ledger more seldom | Not built. It would still grow with the steps. |
| Measured by the solver | Not built. Its clock would run on through an outage, in which a full buffer may have held it up. |
| Measured by the leader, and sent to the solver once a second to be repeated | Built. |

Two runs, of 19 steps each, had added 18 entries with steps of 5 s and 62 with steps of 150 s. They now add none.

**Live solvers.** A solver may now meet a new leader with little of its time left, so nobody is fenced in the first 5 s
of order. A sealed attempt's timer for progress still restarts, since that attempt waits only for the servers. The price
is that one whose values never arrive is not given up while outages come more often than `step_timeout`.

**The result.** On real processes, with the leader killed every 20 s, the notice came after 31 s, of which the
study was stalled for up to 2.2 s. Scenarios repeat five kinds of outage against dead, hung, slow and cut-off solvers.

**A wrong guess.** Carrying a move's idle time was not enough. After 15 s the copy is given another source, and that
source's first bytes count as progress. Each new leader forgot that the source had been changed, changed it again, and
so reset the timer. `CopyTimer` now carries that fact too.

**A leader that keeps pausing.** On an overloaded machine, a dead run's notice once took 65 s, where 35 are promised. No log of that was kept, but the simulation shows two ways to it.
A tick that was a second late counted as an outage, and so began the 5 s of order again. With a pause of 1.1 s every 5 s, a dead run was never fenced. A pause that is too short for solvers to hang up now
only stops the clocks. And a [recovery](shedding-storm.md#a-recovery) counted as an outage for as long as the ranks loaded, because no run could be committed. [Now runs can be](handoffs-in-a-recovery.md), so the timers go on.
The pauses themselves still do not count, since live solvers on that machine may have been paused too.

**Not carried.** A new leader must find slow ranks again, which takes about 4 s. A new launcher gives the jobs that it adopts their whole time to attach.

## The rules in full

These are the details of [the protocol](../docs/internals/protocol.md#attempts), as of 0.5.0.

An attempt has one timer for silence and one for lack of progress. An outage of the servers pauses both, and does not
restart them. They run only while a leader is serving, can reach etcd, and could commit a run. An unbuffered
attempt's timer for progress also pauses while any shard is late. The next leader
goes on from where the last one stopped, so a dead run is found even if leaders keep failing. A silence is recorded in the ledger,
with `AttemptTimer`. The time without progress is sent to the solver, with `StepTimer`, and the solver repeats it in each
`Progress`. A healthy study therefore adds no entries for timers, however long its steps are. A change of leader loses about a
second of a step. Of a silence it loses at most a thirtieth of the timeout, a second, or the first 3 s (7 s in a crowd of 10,000), whichever is
most. Two rules protect live solvers from the servers' faults:

- No timer fences anybody until the study has been in order for 5 s without a break, which is long enough for a solver to
  find the leader. Outages that come more often than that do therefore delay the notice that a run is dead.
- A sealed attempt is waiting only for the servers, and an outage may undo their work on it. So an outage does restart its
  timer for progress, though not its timer for silence.

A claim has no timer in the leader, which cannot know how long a job may wait in a queue. The launcher watches its own claims.

## Which lost attempts are charged

| What happened | Does it count against `max_attempts`? |
|---|---|
| The solver crashed, sent bad data, or exited without finishing. | Yes |
| It was silent for `silence_timeout`, or did not attach or send for `step_timeout`. | Yes |
| Its Slurm job ran out of time or memory. | Yes |
| It [asked to be continued](../docs/guide/long-runs.md), and had got further. | No |
| Its Slurm job was suspended or pre-empted, or its allocation ended. | No. But each run is excused only three jobs that resume and then fail. |
| It lost a node, was cancelled, died with its launcher or in an outage of Quorra's, or could not get its values to the servers. | Not the first ten times, after which the run is taken to be the cause. Never while other runs are cut off too and none is counted. |
| It ended while it waited for the servers, or ran out of time after they had taken a tenth of that. | No |
| It was one of three runs in a row that failed on one node, and nowhere else. That node then rests. | No |
| The study was stopped. | No |
| It could not be started. | No |

The clocks of `silence_timeout` and `step_timeout` stand still while the servers are out of order or keep a solver waiting, and then go on from
where they were. The one exception is the time allowed for attaching, which starts from zero if the launcher itself
restarts.

Runs that have nearly used up those ten go one at a time, so that none is blamed for its neighbour. `quorra retry` gives the ten anew.

A run is tried again on other nodes, if there are any. The launcher ends every process of a lost attempt, with SIGTERM and then SIGKILL. A solver whose run has been
acknowledged has `exit_timeout` to exit by itself. That is a minute by default, so raise it if your solver goes on to
other work. Its log and the report say if it was killed.

Ctrl-C ends every job. If the launcher is killed instead, its jobs go on, until the next launcher adopts them or
`quorra down` ends them. Local jobs can be ended from another machine only while a server still runs on theirs. Otherwise `quorra down` names that machine
and exits with 1, until you give it there. Those of a batch job it leaves to end with that job. If the study has been deleted or restored in the meantime, its old jobs are neither adopted nor
counted.
