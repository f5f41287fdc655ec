# Rounding to float32

**The problem.** The bound on the rank error was true of the rounded values, and a tie counts as right if any of its
ranks is. Rounding makes ties. With 300 runs of 101,325 ± 0.01 Pa, a few floats hold every value, so the bound read
about 0, while among the doubles as sent the estimate was tens of points off. A warning in the report was all that said so.

The hard part is that the servers cannot tell those ties from real ones. A boundary that is fixed at 0.1, and a cell
that has 0.1 ± 10⁻¹², both arrive as the same float in every run.

## Options

The last two were built. The others fell to argument.

| Option | Why not |
|---|---|
| Stop the study if a cell's extremes are under 256 steps apart after a few runs | It misses a cell within one float, a tight cluster among values that are far apart, and whatever begins later. It would also stop ordinary studies: the dam break had 1,252 such series [of 50,400](openfoam.md). |
| Send and keep a few bits of what rounding dropped | It would serve any constant. But it changes the shuffle, the wire, staging, the log and the state, and a byte adds a quarter to the traffic. |
| Round up or down by a hash of the double, so that any spread shows as two floats | Two distinct values are missed half the time, and half of all constants read wrongly, as 0.099999994. |
| Allow for every tie, but keep the floats of round numbers for those numbers alone | Built, measured and removed: see below. |
| **Allow for every tie in a field that was rounded, and count apart the percentiles that this leaves unranked** | Chosen. |

A solver knows whether it had to round a field at all. It says so when it seals, and the commit records it, so each epoch
has one answer. Only zero becomes zero, so ties at zero are real too. The fold and the state are untouched: only the
reading of a bound differs.

## Round numbers, which lost

We wanted a fixed boundary to keep its bound of 0. So we extended the rule for zero to a sparse set of round numbers, such as
0.1, 273.15 and 101,325: any other value that was nearest to such a float went to the float on its other side. It worked,
and no bound was broken in 140,000 readings. It lost for three reasons.

- **It cost every solver a third more CPU.** We had guessed 0.25 ns a value more. In the cache, the first version took 1.2 ns where
  plain narrowing took 0.3, and 1.0 once inlined. Looking among the floats, twice as many at a time, took 0.65 against 0.2; it took 0.8 near
  101,325, and 1.7 to 2.0 on a field that is all one round number. Prefetching gained nothing. A Python solver's whole CPU time went from
  2.4-2.6 ns a value to 3.1-3.4 on lognormal data, and to 3.3-3.8 near 101,325.
- **Values no longer equalled `np.float32(x)`:** 0.01% of lognormal values about 1, 0.8% near 101,325, and 6% near 700. A user's
  natural check of a maximum would fail, and the bits differed from the last release's. Rounding no longer kept values in order either, since
  a value between 0.1 and its float went down past 0.1 itself, and exceedances needed a special case.
- **It missed the commonest constant in hydraulics.** A dry cell's water level is its bed elevation, which is not round. So the
  reports had to cope with wide bounds at constants anyway, and once they did, round numbers bought little.

## Counting apart

Each cell's bound stays true, however wide. But a bound of 99 points on a value that is known to seven digits would swamp the worst
and mean bounds. So the summaries count such percentiles apart, and give the remedy.

The rule has two parts. The interval must have closed on one float, and the bound must exceed one run's share. The first part
alone would take every cell for its first 32 runs, when all values are kept and every interval is closed. We also counted intervals of up to
four steps. That took 19,978 readings of 101,325 ± 0.01 instead of 19,147, and no more dry cells. But it also took 130 readings of a field
that was sent as floats, so the page and Python would have had to be told which fields were rounded.

These are real studies of 300 runs and 4,000 cells, with five percentiles, so each row has 20,000 readings. Bounds are in points, as mean and
worst. A reading is broken if its error among the doubles exceeds its bound.

| Data | Broken, before and after | Bounds before | Bounds of all | Counted apart | Bounds of the rest |
|---|---|---|---|---|---|
| 101,325 ± 0.01 | 17,119, 0 | 0.0, 1.3 | 7.0, 24.3 | 19,147 | 2.3, 12.3 |
| The same, sent as floats | 0, 0 | 0.0, 1.3 | 0.0, 1.3 | 0 | 0.0, 1.3 |
| 101,325 ± 0.1 | 1,374, 0 | 2.6, 16.0 | 4.1, 18.0 | 472 | 4.1, 18.0 |
| 101,325 ± 2 | 305, 0 | 3.3, 16.7 | 4.0, 18.7 | 1 | 4.0, 18.7 |
| Water level, dry half the time | 9,965, 0 | 1.5, 12.7 | 32.4, 99 | 9,833 | 3.4, 15.7 |
| Depth, dry half the time | 107, 0 | 1.5, 13.3 | 1.7, 15.3 | 0 | 1.7, 15.3 |
| Normal | 277, 0 | 3.3, 14.3 | 4.0, 16.3 | 0 | 4.0, 16.3 |
| Lognormal | 250, 0 | 3.3, 15.0 | 4.0, 17.7 | 0 | 4.0, 17.7 |

Every estimate, interval and extreme had the same bits as before. We had not expected plain normal data to break the old bound. A marker
is often a run's own value, which may have lain on either side of it.

## What it costs a solver

At first the solver compared each value with its float, until one differed. That is a whole second pass over a field whose doubles
are all floats. Now it reads the processor's inexact flag after the conversion, which costs nothing for each value. Subnormals are narrowed
by hand, and had to be made to raise that flag only when they change. An emulator that does not keep the flag would report no rounding.

In the cache, converting takes 0.29 to 0.32 ns a value with the flag read, and took 0.29 to 0.31 before any of this.
A Python solver's sends of a million doubles take 0.41 to 0.50 ns a value, against 0.37 to 0.43 (the tenth percentile of 30 runs, in three
trials side by side). That difference is by the call and not by the value: a send of a thousand takes about 76 µs against 44, and the binding now checks its arrays. Its whole CPU time was
1.3 to 1.8 ns a value against 1.2 to 1.6, on a busy machine and with other changes to the client in between.

## Why the allowance was withdrawn

**Ordinary bounds are looser.** On normal data the median's mean bound went from 5.4 points to 8.4 at 200 runs. At 4,000 it went from 2.89
to 2.90, and the worst from 7.5 to 12.6. An estimate that sits on a marker had only that marker's slack against it. But the markers cannot rule
out that a whole gap's runs share that float, so now the gap counts.

That became untenable once an error could be stated in advance. In a prototype at 4,000 runs, the allowance put 48% of the readings
of plain normal doubles outside `error = 2`. Rounding every value upwards mends those, but no rule can mend a water level that is
dry half the time: judged by rank alone, the best float that there is was outside in 40% of readings. Asking for a bound in ranks
alone among the doubles was the mistake. The bound is now the tight one, among the rounded values, and the statement says so.

Percentiles at float32's resolution are still counted, as advice. Their bound used to be what gave them away, and is now 0. A closed
interval alone would also take every exact answer. So the reading gives them the least normal float as their bound, which no
comparison notices, and spares the files a fifth map.
