# A queued job changes a restored study's input

**How it showed.** A Slurm job from before a restore started in the new attempt's work directory, scaled its inflow, and was refused. The new job scaled it again, and counted with 225 for 150.

**Found by.** A model-run test of the documented limits.

**Cause.** The timeline was checked at the attach, after the user's script had run. The job knew its folder only by its path.

**Fix.** The launcher marks each work directory with its timeline, and a job that does not find its mark does nothing. Slurm appends to the log, so the old job cannot empty the new one's.

**Test.** The queued job's in `tests/reported/test_missed_inputs.py`.
