# Which runs to stage

> **Superseded in part.** Staging is now granted [in real bytes](staging-in-bytes.md), and not in equal slots.

Until 0.3.0 a rank took half of its host for staging, and filled it with the oldest runs. In the Lockgate study that
would be up to 24 GB a rank, for values that then lay idle for minutes. Every run also kept a link to every rank for
its whole life, and each link had a heartbeat each second.

Staging a run early buys two things. Its `finish` has little left to send. And the fold can classify it together with
the other runs that will finish soon, which stops paying at about 16 of them. Both need only the *next* runs to finish. Age is a poor guide
to those: run times differ severalfold, and a young, quick run that was not staged has all its 3.8 GB still to send.

## Who predicts the finish

We weighed three places for the prediction. Only the last was built.

| | What it would cost at Lockgate's size |
|---|---|
| The leader, from each run's progress | It must hear from 300 runs each second, and tell every rank each new order. |
| Each rank, from a note for each step | 300 links, with 120 notes and 300 heartbeats a second, mostly for runs that it will not stage yet. |
| **Each sender, from its own steps' times** | Nothing until the run is due. A rank then has about 32 links. |

All of a run's senders see the same steps at nearly the same times, so they agree without speaking. A wrong
prediction can cost only time: a sealed run is always due, and may evict others as before.

## The rule

A run is due for the last 32 / `concurrency` of its predicted life, and for at least 30 s. So about 32 runs are due at
once, whether runs take minutes or hours. They tell the ranks when they expect to finish, and the ranks stage the
soonest. A study of 32 runs at once, or fewer, streams from its first step, as before.

Our first rule was a fixed 20 s, and predicted from the mean time of all steps so far. On paper it failed three ways:

- With runs of 50 minutes, only two would be staged, and the fold's batches would be gone.
- A solver that spins up for an hour, and then steps quickly, looks slow until its last step. So the prediction uses the
  later half of the steps; and of those only as many as remain, or as fit in the time for which a run is due, since a solver's pace drifts.
- Most solvers write their initial condition at once, and so look very quick. They would all be due from the start. So a
  run that turns out to be more than twice as far from its end as the rule allows hangs up, and gives back its slot. That also
  frees the slots of runs that hang, except in their last step.

## The budget

A rank stages 24 runs by default, of which it keeps three free for runs that finish unforeseen. We could not simply
lower the budget to that. A run that is too big for its solver to keep needs a slot for its whole life, so such
studies would have been held to 12 runs at once. The old budget therefore stays as the ceiling, and only those runs can reach it.
A `staging_memory` in the study file is used in full, since a wave of runs on a slow network does gain from it.
