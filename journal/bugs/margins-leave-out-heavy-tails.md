# With a heavy-tailed inflow, the shares' margins held half of the time

**How it showed.** An `extreme-value` inflow with `shape = 0.3` and a normal roughness mattered equally. With 200 runs, the margins held in 19 of 40 trials.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** The margin shrank with the unexplained share, and left out the variance that lies beyond the largest run. Trying about 60 models in NumPy showed a second hole:
an input's upper limit is what the others leave, but its margin had only its own noise. That failed wherever inputs act together, with no long tail at all.

**Fix.** The margin allows for the others' noise, and for unseen variance. The runs' kurtosis is a poor guide to that, since it is lowest in just the samples that have missed the most.
The fitted response's height at the ends of an input's range is a good one. The kurtosis is used for the unexplained part, which has no such response.
The factors in [`reading.h`](../../src/estimator/moments/reading.h) were fitted with 80 to 4,000 runs, for independent draws and for Latin hypercubes.

These are for 200 independent draws, with half of the variance due to a normal input. The old figures are from NumPy, and the new from the unit test.

| The other half | Held before | Holds now | Widest margin, at 200 runs | At 1,000 |
|---|---|---|---|---|
| Normal | 100% | 100% | 3 | 2 |
| `shape = 0.1` | 80% | 100% | 22 | 12 |
| `shape = 0.3` | 48% | 100% | 42 | 30 |
| `shape = 0.4` | 27% | 98% | 52 | 39 |
| Lognormal, `sigma = 1` | 57% | 100% | 44 | 31 |
| A step in the last 2% of the range | 87% | 98% | 63 | 46 |
| `shape = 0.3`, not listed | 86% | 100% | 41 | 24 |
| The product of two normal inputs | 72% | 100% | 36 | 14 |
| `shape = 0.3`, with a sign that a third input picks | 43% | 98% | 50 | 26 |

**Cost.** Margins are several times wider for skewed responses, and wider than they need be for mild tails and for bounded steps, which six polynomials cannot tell from long tails.

**Test.** `Sensitivity.MarginsHoldNineTimesInTenForLongTailsAndInputsThatActTogether`, and `test_margins_hold_for_floods_with_a_heavy_tail`.
