# A host that went back to when it was alone served before it had listened

**How it showed.** A study grew. Its first host came back on a snapshot from before that, `witness/` included, and acknowledged runs
while the other hosts were up and in reach. If it had been drained, nobody ever called it. A solver that had seen more was turned
away, and others were served.

**Found by.** Not recorded.

**Cause.** We had argued that no design can tell such a host from one that never grew. That is true of its disk, but not of what it
can hear.

**Fix.** A supervisor that is alone records its address in the roster. Three of the hosts that join later call that address twice a
second, for good, unless they share its directory. A host that resumes alone starts no coordinator for 2 s. A call that brings it
news of other hosts also raises its high-water mark to the caller's, so its old ledger cannot serve. An invitation does the same.

A leader whose voters are on one host also stops when a solver names a published head that it lacks, and raises its mark to that.
A bookmark over HTTP stops only its own request. Unlike a solver's head it is not bound to a timeline, and any viewer can make one up.

**What is left, and why.** Take two studies. The first never grew, and its host lost power at time *t*. The second is the same until
*t*, and then grows and counts runs. Its first host returns on a snapshot from *t*, while all who saw the growth are off or cut off.
The two hosts then have the same disk and get the same messages, so any program does the same on both. The first must resume with no
person, after some finite wait. Let the cut last longer than that, and the second serves too. Nor can the two histories be merged,
since the runs' values are not kept. So this is [a limit](../../docs/reference/guarantees.md#lost-disks), and no longer a known issue.

**Cost.** A study on one host that is not on loopback resumes up to 2 s later. Three hosts each make two more calls a second, even to a
machine that was drained. The roster's messages have 9 more bytes.

**Test.** `test_a_host_that_goes_back_to_when_it_was_alone_hears_of_the_others_first` and
`Hosts.OneThatGoesBackWithItsMarkToWhenItWasAloneStopsWhenASolverTellsItSo`. The second replaces a scenario that asked for the
impossible. `test_no_launcher_or_solver_follows_a_study_that_has_been_rolled_back` now expects the study to stop as well.
