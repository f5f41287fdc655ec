# The plan of memory allowed too little for the ledger

**How it showed.** In a study of 512 cells and 30,000 runs, a rank took up to 150 MB, for a planned 110. After only 6,600 runs, one that was
being rebuilt took 88 MB, where a study of 10,000 was planned to need 80.

**Found by.** A developer, while [leaving states on disk](study-waits-for-memory.md).

**Cause.** A heap profile showed no leak: what grows is the ledger. The plan's 1.5 kB for each run was measured on a ledger at rest, without claims or
fingerprints of meshes. And the first 10,000 runs were left to the program's allowance, which had little to spare.

A rank also holds several copies of its ledger while it reads, sends or fetches all of it. These are the peaks of a ledger and its file alone,
in kB for each of 33,000 runs, with each operation in an entry of its own:

| Each run has | At rest | Sent to a leader | Read at a start | Fetched whole |
|---|---|---|---|---|
| No claim and no fingerprint | 1.3 | 1.9 | 2.2 | 2.6 |
| A claim | 1.8 | 3.1 | 3.5 | 4.2 |
| A claim and a fingerprint | 2.4 | 5.0 | 6.4 | 7.6 |
| A claim and three fingerprints | 4.2 | 9.5 | 13.3 | 16.1 |

**Fix.** The plan counts these figures, with a fingerprint for each place, since any solver may give the centres of its cells. A ledger that is
being fetched takes the room of the staged runs first, and one that is being sent that of the answers, which wait for a leader.
The plan still counts one attempt for each run.

**Cost.** Plans are larger: by up to 28 MB for each rank at 4,000 runs, and 670 MB at 100,000. To move the ledger in parts would win most of that back.

**Test.** `MemoryPlan.CountsTheCopiesOfALedgerThatIsBeingFetched`.
