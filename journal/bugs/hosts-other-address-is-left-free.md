# A stranger could take a live node's port on the host's other address

**How it showed.** A host's name had an IPv4 and an IPv6 address. A stranger listened on the coordinators' ports at the
second, which curl and browsers try first. The stranger got the page's link, and Quorra's own clients reached no
coordinator.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** A node bound only the name's first address, but published the name.

**Fix.** A node that goes by a name holds each of its ports on the name's other addresses too, and on every IPv6
address, with sockets that refuse callers. A client then goes on to the address that was bound. If another has one of
those, the node takes another port. Publishing the numeric address would not do with `--listen 0.0.0.0`, where only the
callers know what the name means.

**Cost.** A descriptor or two for each port. A fixed port that is in use on one of the machine's IPv6 addresses is now
refused, if the host goes by a name.

**Test.** `test_a_stranger_on_the_hosts_other_address_gets_no_caller`, and
`RealNetwork.ANamedNodeLeavesItsPortFreeOnNoOtherAddressOfTheName`.
