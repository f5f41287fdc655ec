# A run could be excused without limit

**How it showed.** By reading, and then in the simulation. A study never ended if one run's values never reached the ranks, or if that run killed its
launcher, cancelled its own job, or brought down the launcher's node. An unbuffered attempt that reached no rank was never even fenced.

**Found by.** Someone reading the code. Who it was is not recorded.

**Cause.** None of those losses counted. Only lost nodes had a limit, in the launcher's memory, which `quorra retry` did not clear.

**Fix.** A loss that the run may have caused is *doubtful*, and the ledger excuses ten for each run, until it is retried. Stops, pre-emptions and waits
for the servers are still excused without limit, and so is a cut that several runs share while none is counted. Runs that have had eight go one at a
time, since a culprit's neighbours die as often as it does. A run whose values did not arrive is tried on other nodes. A SIGTERM to the launcher is doubtful if a job may have sent it.

**Cost.** `Fence` and `ResetFailures` gain a member, and so does the ledger's format. A sound run that is lost in such ways eleven times is charged.

**Test.** `Launcher.LostNodesAreRemembered…`, `Launcher.ARunThatKillsItsLauncher…`, `OutOfReach.RunWhoseValuesNeverArriveIsGivenUpAtLast`, and
`test_an_attempt_that_ends_its_launcher_is_in_doubt_and_one_that_is_stopped_is_not` in `tests/system/test_blame.py`.
