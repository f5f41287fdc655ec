# A trial's output passes for a flag, and an input for a log

**How it showed.** A trial by hand made an empty `balance.txt`, and then filled it. The launcher deleted every running attempt's own. And a tile `dem.e45200n2060.asc` was left out of each tree.

**Found by.** A model-run test of ordinary use.

**Cause.** A flag that was no longer empty had gone, and any empty file of its name was removed. The pattern of a PBS log allowed any text after the digits.

**Mend.** Only a file with the flag's own time is removed, and only if the flag has gone. A log's name ends with its number. A trial's empty marker has [a page of its own](a-trials-marker-is-given-to-runs.md).

**Test.** `test_a_trial_by_hand_takes_no_file_from_the_runs` and `test_a_tile_is_no_jobs_log`.

**Since then,** [flags have been deleted](a-trials-marker-reaches-running-attempts.md), with the tests that asked for them.
