# Losing the larger of two hosts lost the study

**How it showed.** Two ranks were on one host and one on another. The first died for good. The survivor had every shard,
but the study waited for ever, even after `--replace`.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** The larger host was a quorum by itself. So with its ranks empty, no leader could be sure of what had been
acknowledged.

**Fix.** [Every quorum spans two hosts](one-host-on-old-disk-outvotes-rest.md), so the survivor has seen all that was published. The
status names all the ranks to replace, and `quorra drain` of the dead host does that by itself.

**Cost.** The larger host no longer goes on without the smaller.

**Test.** `Hosts.EitherOfTwoCanBeReplacedOnTheOther`, and `test_either_of_two_hosts_can_be_drained_when_it_is_dead`.
