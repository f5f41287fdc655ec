# Faster packed tiles

**The problem.** A rank folds epochs of one run, with about seven more foreseen. There, [the first packed tiles](packed-tiles.md) were 1.4 times as fast as the estimator with slots, which they
replace, and slower than it with none foreseen. The aim was three times, and a peak of 260 bytes for 278.

**Where it stands.** The bars for bytes and error are met. **The speed is 2.1 times that of slots, and 1.8 with AVX2. Three is missed.**
[In a rank](stated-error-in-a-rank.md) has the later changes and figures.

## Measurements

`quorra-estimator-speed --error 2 --slabs 2 --copies 8 --ahead 7`, in CPU time on a Zen 5 at a load average of 100 to 160. The three programs ran side by side, three times. Rows with one figure are
single runs on four slabs. At a load of 5, slots took 17.0 ns and a version with slightly fewer rounds and blocks took 7.2, so compare within a row.

| ns a value | Slots | First packed | Now |
|---|---|---|---|
| AVX-512 | 19.7-20.4 | 13.8-14.8 | **9.0-9.9** |
| AVX2 | 23.0-24.6 | 20.2-22.1 | **12.6-13.6** |
| None foreseen | 38 | 51 | **20** |
| `error = 1` | 37 | | **19** |
| float64 | 23 | | **13** |
| A scattered fifth is wet | 11.3 | | **2.3** |
| Replay | 6.7-6.9 | 4.5-5.4 | **4.2-4.6** |
| A map, ns a cell | 297-336 | 148-197 | **99-136** |
| The same with AVX2 | 362-472 | 242-283 | **190-218** |
| The same, a fifth wet | 214 | | **37** |

Sizes are for the worst of 14 families and three dam-break fields, from `quorra-stated-error-trial --cells 3584 --seed 11 --failed 20`. No series was outside its error. Entries are first packed / **now**.

| Order | Bytes at the end | At the peak | Log, bytes a value | Mean error |
|---|---|---|---|---|
| Random | 182 / **187** | 269 / **258** | 1.14 / **1.15** | 0.21 / **0.21** |
| A cluster's | 186 / **189** | 278 / **258** | 1.20 / **1.20** | 0.27 / **0.24** |
| Starved | 202 / **227** | 495 / **410** | 1.22 / **1.21** | 0.34 / **0.32** |
| A tail's fifth retried | 238 / **286** | 477 / **457** | 1.39 / **1.40** | 0.39 / **0.34** |
| The middle fifth retried | 247 / **262** | 421 / **445** | 1.37 / **1.42** | 0.76 / **0.82** |
| Sorted | 258 / **248** | 655 / **535** | 5.0 / **5.0** | 0.26 / **0.41** |
| Closing in | 753 / **660** | 1,059 / **934** | 5.6 / **5.3** | 1.21 / **1.21** |

A slab of only 32 cells peaks higher, since each record has 14 bytes of its own and the state 512. A smaller log was not achieved.

## What each change gained

Each figure is the profile's share for the functions that the change replaced, in ns a value, at times when slots took 17 to 18. Differences under a fifth are noise. The first six were
made together, and not timed one by one.

| Change | Before | After |
|---|---|---|
| **A pass counts nothing.** The search picks up each gap's room with its keys. Two values share a gap if their codes are equal, so comparing the drafts' codes with the block's records, 64 series at a time, finds the contested ones. | 2.2 | 0.5 |
| Keys are stored apart from counts, and blocks share them. A long key is an addend, and only the last rows can end, so a row takes 11 vector operations for 16. | 1.9 | 1.1 |
| Two searches share each load, with the values read in place | 1.6 | 1.1 |
| Counts are three columns in 16-bit lanes, of which a block changes one. Room uses 16-bit fractions. | 1.7 | 1.1 |
| A block's codes are added up in vectors, four bits to a gap | 0.6 | 0.45 |
| A round works out one limit for each marker, since a joined gap's is the least of its parts'. Only one of its loops waits for itself. Steps are taken 16 at a time. | 1.2 | 0.6 |
| Our own compress for AVX2. Highway's copies its table with `rep movsq` at every call. | 1.4 | 0.3 |
| Without partial-redundancy elimination, which made GCC keep two copies of each integer vector in a loop (whole fold, one pair of runs) | 9.5 | 8.0 |
| Carrying the search's keys as floats, for the same reason | 2.95 | 1.6 |

| Change | Gain |
|---|---|
| An escape's cell is told by its code of 0, or by one bit while it waits, and columns lie end to end | The peak fell from 274 to 266 bytes, in the fitting's own data |
| A map goes through the few rows near each rank, without searches | About 140 to 122 ns |
| A tile among sleepers is read once, and so is a constant | 245 to 37 ns, with a fifth wet |
| A small error has a longer warm-up, and more escapes before an early round | At `error = 1`, settling fell from 11.4 to 9.5 ns |

## What failed, and wrong guesses

- **We counted operations, and expected 3.4 ns.** Nearly every loop takes about twice its count. A slab that fits in the cache is little faster, so memory is not the cause. Unpacking a row of keys takes 4.6 cycles
  by itself at best, up to 6.5 at the median on the busy machine, and about 7 in place. The first rewrite reached only 10.3 ns beside 18.4, mostly through the compiler's copies.
- **The processor does not prefetch even one straight stream here.** Without our own prefetches of keys, a fold took 11.9 ns for 9.1, and without any, 14.0.
- **Fitting alone could not bring the peak below 274 bytes.** It comes near run 200, when seven escapes wait and seven more are in the block. A second peak comes late, from the backlog, so blocks stop at 56 runs.
- **Rounds that grow rarer with the run count** were offered to two fits, and both refused them.
- **A better code for keys would gain little.** Of 10 long keys near run 200, 8 are exact samples, mostly in tails that allow no error yet. Only one is long because its scale was out of reach.
- **A fit that saw only the median doubled the error at p5,** from 0.07 to 0.12. Weighing the tails cost 3% of the modelled time. [The fitting](../experiments/packed_tuning/fit.patch) runs the real kernels.
- **The fit removed the reserve,** which ordinary orders do not need. A sorted sweep after a pilot then took 23 times the plan at 30,000 runs. With a reserve that counting leaves it took 9, and 1.7 once drops also spared
  a gap with one sure marker. Reserving from 20 ranks of error on cost 20 bytes in ordinary orders, so it begins at 90. A sweep of 4,000 runs therefore still takes over twice the plan.

## What is left

The floor for searching, counting and logging is 0.9 ns. The profile is flat:

| Unpacking keys | Searching | Contests | Room | Blocks' ends | Rounds | Copies and allocation |
|---|---|---|---|---|---|---|
| 15% | 16% | 7% | 8% | 20% | 22% | about 10% |

None of these has been tried, and the gains are estimates.

- **Keys that can be searched as they are stored,** such as an anchor and seven one-byte offsets. It would save a quarter of the time, and two thirds with none foreseen, for about 30 bytes.
- **Fewer rounds and longer blocks** would save a sixth, for about 60 bytes at the peak. At 4 GB a core, neither this nor the last pays.
- **Confirming a draft in place,** and working out the room at a block's end, where the counts are unpacked anyway. Each may save 3%, and both need a change to `Sketch`.
- **Codes of seven bits** would save 0.08 ns in the log, and cost about as much to pack.
