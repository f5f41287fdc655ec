# A stated error in packed tiles

In progress. [`src/estimator/packed`](../src/estimator/packed) keeps the promise of [a stated error](stated-error.md) in about two fifths
of the memory. No study uses it yet.
