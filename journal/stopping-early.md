# Telling a broken solver from a hard study

**The problem.** A solver that fails on every run should not burn 4,000 jobs five times each. But
real studies have runs that diverge, and stopping one of those overnight is worse.

**The obvious rule** stops after ten runs in a row have used up their attempts. It fails because
failures are quick and successes slow: with 100 runs at once, every bad run ends before the first
good one. The order in which runs end is no sample of anything.

**The rule we kept** looks at the order in which runs *start*, which is random. If the ten runs
that started next after the last success are all failing, they become suspects. No other run
starts, the suspects use their remaining attempts, and the runs in flight go on. Any success clears
them. Once the study has a history, the streak must be long enough that its own failure rate
explains it with a chance under 1e-7.

False stops in 100 modelled studies of 400 runs, 100 at once, where a bad run fails in 1 s and a
good one takes 10 s (`experiments/launcher`, which runs the real launcher):

| Runs that always fail | Ten in a row, by ends | By starts |
|---|---|---|
| 5% | 14 | 0 |
| 20% | 100 | 0 |
| 50% | 100 | 0 |
| 80% | 100 | 0 |

The last zero is helped by the 100 runs in flight. One at a time, the first ten runs would all fail
in 0.8^10 = 11% of such studies; `runs.stop_early = false` is for them. A solver that always fails,
with Lockgate's 4,000 runs, 300 at once and 5 attempts, costs at most 340 jobs instead of 20,000.

**What we had missed.** The suspects have used up their attempts by the time we are sure. After the
user mends the solver they would have stayed failed, and the maps would lack ten runs for no reason.
So the ledger gained `Pardon`, and stopping early pardons them. The same operation solved a second
problem: the servers can fence a pre-empted Slurm job before `squeue` says why it ended, and that
attempt must not count.

A study in which every first attempt fails would keep naming suspects. So a run is failing only once
it has lost more attempts than any run that went on to succeed.
