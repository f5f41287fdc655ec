# A host from before the study grew took the whole study back

**How it showed.** A study grew from one host to three. The first came back from an early snapshot while cut off, and
served alone under ever higher terms. When the network healed it won. The study served 6 runs, and the four ranks with
the true history were told to empty their directories.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** A takeover chose between ledgers by their terms, even where both had been published, and a leader never
learnt that a rank had seen more published than it had.

**Fix.** Each report names the rank's published head and last commit. A leader that lacks that head resigns, and its
coordinator remembers the rank, so that no takeover ends without it. A history on one host with no run of its own gives
way to one that spans hosts, and its ranks fetch the ledger afresh. Otherwise the study stops, and names both, with
their runs. Nothing can keep such a host from serving while it is cut off, since its disk knows of no other.

**Cost.** About 50 more bytes in each report. A rank with another published history used to be shut out, and can now stop the
study.

**Test.** `Hosts.OneFromBeforeTheStudyGrewGivesUpItsHistory`,
`Hosts.TwoHistoriesThatNothingDecidesBetweenStopTheStudyUntilOneIsEmptied`, and
`test_a_host_from_before_the_study_grew_gives_way_or_stops_the_study`, which follows the remedy.

[Another page](host-that-was-alone-serves-before-it-listens.md) has the case in which the host's `witness/` goes back too.
