# When a drain is over

**The problem.** `quorra drain HOST` returned once the shards had moved and the roster said "retired". Another host's
nodes hear of that up to a second later. So the machine could still be leading when its owner switched it off.

Five tests that look at the study as the command returns all failed. In one, with two hosts of two ranks each, the new
leader was waiting for the drained ranks' votes. That is a race, which four more tries did not meet. A takeover needs the
old voters until a later entry records that the change was published. A rank knows this and waits before it retires, but
the command stopped it without waiting.

**The design.** The command now waits for three things, in order.

1. The ranks have neither shards nor votes, and one more entry has been published.
2. No coordinator or etcd member that has gone off duty answers a call. That includes some that were not named: when three
   hosts become two, etcd shrinks to one member, and a check made before that would pass just ahead of an outage.
3. A coordinator that is on duty leads, and has proved it to etcd and the ranks.

Asking etcd for its members was considered for the second. But a departed member keeps its seat for as long as its
replacement is down, although it costs nothing by then; and a coordinator stays listed for the 3 s of its lease.

The third cannot always be had. Draining a dead host's etcd member is itself the remedy for a study that does not
serve, and may be only half of it. So it is an error only if the study served before, and otherwise a warning.

**The result.** The leader's host was drained under load, and frozen as the command returned. With 2, 3 and 4 hosts the
drain took 1.2, 8.3 and 2.6 s. In the next 12 s the term did not change, the longest gap between commits was 0.4 s, with
runs of 0.3 s, and no run was resubmitted.

**Left as it was.** etcd's leader is stopped without handing over, so acknowledgments pause for an election during
the drain. No run is lost to that.
