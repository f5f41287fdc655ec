# The four ideas

The lab asked for percentile maps of 4,000 runs without storing 30 TB, with every acknowledged run in
every cell exactly once, whatever fails. The design rests on four ideas. The figures here are
arithmetic for Lockgate, made before any code; the entries that they link to have the measurements.

## 1. Stream at once, fold when whole

**Problem.** An estimator cannot subtract, 300 runs are always half done, and every answer must match
a manifest. [Updating in place](02-why-not-in-place.md) cannot do that.

**Choice.** Each step travels as soon as it exists, and waits in the rank's memory. A run enters the
estimators only when it is complete, in a batch called an epoch. Rolling back a dead run is freeing
memory. The price is a burst of work at each run's end, and a place to keep the steps until then.

## 2. The solver's side keeps the run until it is acknowledged

**Problem.** Unacknowledged data reaches 2.3 TB as doubles, and half that as float32.

| where it waits | size | when a server dies |
|---|---|---|
| on the servers, in memory | 24 GB a rank, twice that with a replica | 300 simulations are lost, unless replicated |
| on the servers' disks | all 15 TB written and read back | nothing is lost, but the runs are stored after all |
| in the solver, with the servers as a cache | 80 MB on each of a run's 48 sending ranks | a resend |

**Choice.** The last. `send` is a copy and never waits for a server, and staging can be any size.

## 3. Log decisions, not values

**Problem.** An acknowledgment must survive a power cut, and a run ends every second.

| what is synced before each acknowledgment | for each run | for the study, one replica |
|---|---|---|
| the state | 123 GB | 490 TB |
| the values, as float32 | 3.8 GB | 15 TB |
| the side of each marker on which each value fell | 0.5 GB | 2 TB, and under 1 TB of checkpoints |

**Choice.** The last. A Robbins-Monro update needs only those four bits, so replaying them gives the
same state bit for bit. Values still reach the log during the warm-up and at each new extreme, which
is every value of a sorted sweep; that is one reason why the launcher shuffles the runs.

## 4. Shuffle inside the run

**Problem.** 300 runs of 64 ranks with scattered cells, into 48 ranks, is 921,600 flows.

**Choice.** One all-to-all among a run's own ranks puts each step into global order, so that 48 of
them each feed one server rank: 14,400 flows. [redistribution.md](redistribution.md) measures it
against sending directly.
