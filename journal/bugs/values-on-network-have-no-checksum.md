# A bit that flipped on the network entered the maps

**How it showed.** One flipped bit turned 1234.5 into 80,904,184. The run was acknowledged, and both replicas had the
wrong value.

**Found by.** The independent review of 0.3.0, in its review of the protocol.

**Cause.** Without TLS, nothing but TCP's 16-bit checksum covered a frame.

**Fix.** [Every link uses TLS](relay-takes-over-authenticated-link.md). A damaged record closes the link, and the solver sends its values
again.

**Cost.** That of TLS.

**Test.** `test_a_bit_that_flips_on_the_network_does_not_reach_the_maps`, and
`test_values_that_were_damaged_on_the_network_are_sent_again`, which flips a bit of a record.
