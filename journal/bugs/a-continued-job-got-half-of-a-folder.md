# A continued job got new files beside the originals of changed ones

**Found by:** a model-run test of the launcher, as a new user.

**How it showed.** A script set its inflow once, and left a marker beside it. The run's next job got the marker, but the original inflow. In the maps, 80 of 120 values were wrong.
At 5863fa19 they were right.

**Cause.** `Collector::carry_on` gave the next job every new file of the last, while inputs are copied afresh. The folder was neither fresh nor as it had been left.

**Fix.** When a job ends without counting, the launcher notes the folders in which it changed or removed an input. Those begin afresh, and what the job wrote there stays in its work directory.
We did not carry the changed files along, because a script that scales its input in every job would then scale it twice.

**What remained.** A marker in one folder could still speak of an input in another. That is [mended too](a-later-job-gets-an-unprepared-input.md).

**Test.** `test_what_was_prepared_beside_an_altered_input_is_prepared_afresh`.
