# Runs that died with their launcher's host were blamed

**How it showed.** The host of `quorra run` lost its power for 40 s, while two others went on serving. With `max_attempts = 1`, every run that had been
under way had failed for good: "its solver was silent for 30 s".

**Found by.** A tester who checked the promises.

**Cause.** The leader counts a silence against the run. Only a launcher could excuse it, and one that came after the fence could not tell that its predecessor had died at the same time.
Its predecessor's files need not survive a power cut, nor be on the same host.

**Fix.** The launcher names itself when it follows the ledger. Unless jobs go to Slurm, the leader excuses a silent attempt of that launcher if it has been silent too, for
10 s and for half of `silence_timeout`. Like other doubtful excuses, a run gets ten.

**Cost.** `GET /v1/attempts` has a parameter. While the launcher is away, a `silence_timeout` of under 10 s acts as 10 s, and a solver that crashes by itself gets another attempt.

**Test.** `test_runs_that_die_with_their_launcher_are_not_blamed`.

The audit of this mend found that a second launcher, started within 15 s, hid the first one's silence. So each names itself, and a run
that fell silent before its launcher was replaced is excused too.

A tester then found that a run which died within `silence_timeout` of its step's deadline was still blamed, for making no progress. Now only a solver that is heard after that deadline is.
The cost is that such a dead run is given up when its silence ends, which is later. The test is `Timers.RunThatDiesLateInAStepIsJudgedByItsSilence`.
