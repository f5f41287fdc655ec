# Lockgate on three servers

**The question: can three servers of 8 cores and 32 GB take Lockgate's billion values a second over a real network, and can two of them while the third is away?**

[The whole study](where-the-time-goes.md) ran on 44 small servers, so each loop carried a fifteenth of what it would on three. One machine cannot answer this, because loopback charges
the network's work to the sender, and its three servers would share a disk. The machines that we can borrow have 24 GB of disk, so the study has a twentieth of the cells, at twenty times the pace.
That gives each server its true values, bytes and counting each second, and twenty times its true commits and connections.

## From 3 to 24 servers

**The second question: does throughput grow with the servers, now that they receive codes?** On one machine the ranks would share a disk, a memory bus and their solvers' cores.
So 3 and then 24 machines of one core each hold 100,000 cells apiece, and the solvers take no time.
