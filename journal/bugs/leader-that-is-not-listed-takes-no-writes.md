# A leader whose supervisor was silent could not be found by commands

**How it showed.** On four hosts, the supervisor of the leader's host was paused, and nothing else. After 30 s a spare coordinator was started. From its next search for the leader on, the launcher started no runs, and every command that writes failed.
The status said that the study was serving, and waiting for nothing.

**Found by.** A tester of the servers under faults.

**Cause.** The other supervisors struck the silent host's coordinator off the list of contacts, but only its own could have stopped it, so it led on. Commands and launchers tried only listed coordinators, and a standby passes on none of their writes.

**Fix.** They also try the leader that a standby names, as solvers do. If that one does not answer them, they complain of it as of any other.

**Cost.** A search waits up to 2 s for a leader that is dead and no longer listed, for as long as a standby still names it.

**Test.** `ApiClient.FollowsAStandbyToALeaderThatIsNotListed`.
