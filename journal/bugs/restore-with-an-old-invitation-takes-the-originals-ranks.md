# A restore with an old invitation took the original's ranks

**How it showed.** Three hosts' backups were restored on other machines, while the study ran on. Two were given the study's ordinary invitation, and not the one that the first restore had written.
Both commands succeeded. The running study's ranks moved to the copies, with the backup's data, and shards that had counted runs since were left with no current copy.

**Found by.** A tester of the operator's tools.

**Cause.** An invitation with the backup's own secret was accepted, for the sake of a restore that had been cut short. The backup then began no timeline, and under its new name it claimed its ranks anew.
The invitation of an earlier restore, whose study had gone on, did the same.

**Fix.** The first is refused, unless the directory shows a restore to be under way. For the second, a host that is restored under a new name calls the invitation's hosts,
and refuses if none answers, or if they have seen one of its ranks run elsewhere on that timeline.

**Cost.** A restore that has finished cannot be given again without putting the backup back. A host that is lost after a restore is replaced as any other is, and not from its backup under a new name.
The first host must be up while another is restored under a new name.

**Test.** `test_a_backup_that_is_given_an_old_invitation_leaves_the_running_study_alone`.
