# A run could be kept only by a host that was leaving

**How it showed.** A study on two hosts had one of them drained while the other's rank was restarting. A run was committed with both of its
handoffs on the host that was leaving. That host then lost its disk, and the study waited for ever for a copy of the epoch.

**Found by.** The simulation, when a new fault changed what each seed does.

**Cause.** A drain gives up the second host, so one host was then enough for a commit. The rule counted hosts, and did not ask which.

**Fix.** Copies that are on fewer hosts than the shard's holders must include one on a host that stays.

**Cost.** Such a run waits for the host that stays, as it did a moment before the drain.

**Test.** `CommitRule.CopiesAreNeverAllOnAHostThatIsBeingDrained`.
