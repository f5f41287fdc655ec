# A stalled link waited for a minute on kernels before Linux 6.15

**How it showed.** [After a failover](../lockgate.md#again-at-the-true-rate), single runs waited 60 to 88 s. A link whose long packets are dropped
shows the same wait, while its peer is still heard.

**Found by.** The full-size trial of Lockgate. The independent review of 0.3.0 listed it as still open on older kernels.

**Cause.** TCP doubles its pause at each loss, and the link was given up only after 60 s. The cap on that pause, `TCP_RTO_MAX_MS`, is new in Linux 6.15.

**Fix.** A link between nodes is given up once what it sent has gone unacknowledged for 10 s, by `TCP_USER_TIMEOUT`, which is from Linux 2.6.37. Its
owner dials again, and the rank says what it still lacks.

**Cost.** An unbuffered attempt whose link stalls for 10 s is run again, at no cost in attempts.

**Test.** `RealNetwork.ALinkWhosePacketsAreLostIsGivenUpThoughItsPeerIsHeard`, in which the newer option is refused.
