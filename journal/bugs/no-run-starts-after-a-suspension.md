# After one job was suspended, no later job started a run

**Found by:** a model-run test of stopping and resuming, on real Slurm daemons.

**How it showed.** Runs took a second. After a suspension of 33 s, every job of 30 s ended at once, since no run would finish in it.

**Cause.** The length of a run, with its pause, was handed from launcher to launcher. No run started, so none corrected it.

**Fix.** A length is handed on only while an allocation that measures runs is at work.

**Cost.** A lone job that really is too short starts its runs, and loses them. `runs.packed.duration` prevents that.

**Tests:** `Peers.NoNewAllocationGoesByTheRunsOfOneThatHasEnded`, and `test_a_study_goes_on_after_one_of_its_jobs_was_suspended_for_a_while` in `tests/reported/test_restore.py`.

The second also met [a step that sleeps](a-step-sleeps-after-a-suspension.md), by chance.
