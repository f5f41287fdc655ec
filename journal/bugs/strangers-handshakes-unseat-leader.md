# A stranger's handshakes with etcd's ports unseated the leader

**How it showed.** Another user opened 1,000 connections to each of a member manager's ports, and began TLS on all at once.
The leader's lease ran out.

**Found by.** Not recorded.

**Cause.** The gate did every handshake that was due, at a millisecond or more each, before it carried another byte for the
connections that were open.

**Fix.** It takes one step of one handshake at a time, the newest first, and then rests for as long as that took.

**Cost.** A burst of honest callers is let in at half the speed. A flood still delays new connections.

**Test.** `test_a_strangers_handshakes_with_etcd_do_not_unseat_the_leader`.
