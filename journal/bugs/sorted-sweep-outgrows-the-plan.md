# A sorted sweep took many times the planned memory

**How it showed.** A random tenth of the values came first and the rest in order, as when a study is extended along a sorted table. With the median
alone, a series took 2.6 times its plan at 4,000 runs, and 19 times at 30,000. The error held, but a study would have waited for memory.

**Found by.** Not recorded.

**Cause.** Beyond its reserve, a series widened the gap ahead of the sweep right up to its limit. Away from the answer a limit follows the values on one
side, so it can stand still for thousands of runs. Each value was then born a marker with no room, and none could be dropped.

**Fix.** Most of the share that is reserved for drops is granted by the run count alone, so there is always new room. And a drop may use that share only between
markers whose ranks are both in doubt, which spares the gap ahead. Those sweeps now take 0.9 of the plan.

Other orders still pass it: see [overflow](../../docs/reference/accuracy.md#overflow). They took up to 12 and 26 times the plan before. A ceiling that rose with the
surplus did less than the run count's. No larger constant in the plan would cover them, since they grow with the number of runs.

A second attempt tried thirteen orders on the scalar definition, with `error = 2` and four sets of percentiles. Each entry is the worst peak, over the plan.

| At 30,000 runs | Random order | A blurred sweep | Closing in |
|---|---|---|---|
| As it is | 0.46 | 2.8 | 9.9 |
| Twice the least reserve | 0.46 | 2.8 | 9.9 |
| Drops keep further from a marker whose rank is sure | 0.46 | 2.8 | 10 |
| More of the limit is granted by the run count | 0.46 | 13 | 50 |
| Counting stops at 70% of the limit | 0.54 | 2.3 | 7.2 |
| Counting stops at half of it | 0.69 | 3.5 | 5.4 |

None comes within the plan, so none was kept. The gap that values are entering fills by counting alone, whatever is dropped, and to stop that they would have to be logged whole.
Nor can any summary keep an error in every order with a fixed size: one that compares values needs room that grows with the logarithm of their number, even for
one median (Cormode and Veselý, 2020). At 4,000 runs, with the default percentiles, every order but closing in stayed within the plan.
So [a state that outgrows its memory is now left on disk](study-waits-for-memory.md).

**Cost.** The state's bits changed, and a drop's price takes a second pass over the percentiles. Values that close in from both ends take 3% more. Random order takes the same.

**Test.** `StatedError.ASortedSweepAfterAPilotStaysWithinThePlan`. `ABlurredSweepAfterAPilotStaysWithinThePlan` is expected to fail.

**It came back with [packed tiles](../converting-to-packed.md),** which have neither rule, so both tests are now expected to fail. These are peak markers on the first scalar
definition of the tiles, with `error = 2`, from two series each.

| | Random order, 4,000 runs | A sweep of 30,000, five percentiles | The median alone |
|---|---|---|---|
| As it was | 74 | 1,300 | 4,900 |
| 12% of the limit is granted by the run count | 82 | 980 | 1,070 |
| Counting stops 15% short of the limit | 80 | 470 | 1,490 |
| Both | 86 | 500 | 800 |

Sparing the gap beside a sure marker gained a tenth. None comes within the plan, and each costs every ordinary study, so none was kept.

[The faster tiles](../faster-packed-tiles.md) keep a reserve in wide limits. Against today's plan with its most room for retries, a sweep now takes 1.6 times as much at 4,000 runs
and 1.03 at 30,000, and the blurred one 2.8. The tests fail above 1.7 and 3.
