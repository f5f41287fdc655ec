# Timers that outlast outages

**The problem.** An outage set every attempt's silence to zero, and a new leader began from zero. That was meant to
protect live solvers. But with the leader killed every 20 s, a dead run's 30 s never passed, although the study served
nearly all the time. The hour of `step_timeout` needed only one outage an hour to be put off for ever, and the 30 s
deadline of a shard's move had the same fault, as had a long `rank_timeout`. The launcher's time to attach had the opposite one: it ran on through an
outage, and gave up solvers that could not have attached.

**The rule.** An outage stops a timer, and does not restart it. The question was who remembers the time when the
leader dies. These were weighed, and only the last was built.

| Kept by | Why not |
|---|---|
| The solver | A dead one cannot say how long it has been silent, so a second mechanism would be needed. |
| The ranks, in memory | Lost when everything restarts. |
| One etcd key, overwritten | Lost with each new generation of etcd. |
| The ledger | It only grows, so writes must be rationed. |

A timer is written when the ledger's figure is off by a quarter of the leader's age, or a thirtieth of the timeout. A
leader that dies young has therefore written often, and one that lasts writes seldom. Times under 3 s are not written.

**Live solvers.** A solver may now meet a new leader with little of its time left, so nobody is fenced in the first 5 s
of order. A sealed attempt's timer for progress still restarts, since that attempt waits only for the servers. The price
is that one whose values never arrive is not given up while outages come more often than `step_timeout`.

**The result.** On real processes, with the leader killed every 20 s, the notice came after 31 s, of which the
study was stalled for up to 2.2 s. Scenarios repeat five kinds of outage against dead, hung, slow and cut-off solvers.

**A wrong guess.** Carrying a move's idle time was not enough. After 15 s the copy is given another source, and that
source's first bytes count as progress. Each new leader forgot that the source had been changed, changed it again, and
so reset the timer. `CopyTimer` now carries that fact too.

**Not carried.** A new leader must find slow ranks again, which takes about 4 s. A new launcher gives the jobs that it adopts their whole time to attach.
