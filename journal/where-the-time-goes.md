# Where the time goes

**The question: at Lockgate's full size, with an error of 1 cm, how far is the study from the least time that it could take, and what do the machines do meanwhile?**

One machine cannot answer it. The study sends 1.3 TB, its servers keep several hundred GB, and its 300 runs have 19,200 solver ranks.
The smallest cluster that holds it is set by its disks, which have about 24 GB each: 44 servers of 2 cores. They stand in for three servers with large disks.

**The second question: if the solvers take no time, what gives way first?** The same machines play the same 4,000 runs as fast as they can.
