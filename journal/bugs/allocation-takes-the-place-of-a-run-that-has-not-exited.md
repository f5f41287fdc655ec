# With `overlap = false`, another allocation took the place of a run that had not exited

**How it showed.** Packed allocations had more slots than `concurrency`. As soon as a run was counted, another allocation started the next, though the first solver went on working, and might hold a licence.

**Found by.** A developer, who was mending [the count of places](allocations-start-one-run-too-many.md).

**Cause.** A launcher knew the others' runs only from the ledger, which does not say when a process has gone.

**Fix.** With `overlap = false`, each launcher reads all the others' posts, and counts the jobs that they list.

**Cost.** Each such launcher reads every post once a second, so a place passes to another allocation up to a second late. A run that started and was counted between two readings [was missed](concurrency-is-exceeded.md).

**Test.** `Packing.WithoutOverlapAnotherAllocationsRunKeepsItsPlaceUntilItsProcessHasGone`.

A tester of this mend found that an allocation whose node failed kept its places for ever, in the eyes of the other further launchers, which did not hear the first one declare it gone.
Each now stops counting the jobs of a post that has not changed for `silence_timeout`. The test is `Packing.TheJobsOfAnAllocationThatHasFallenSilentHoldNoPlaces`.
