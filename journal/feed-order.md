# The order of a solver's files

**The problem.** `out_01012020.nc`, `out_15012020.nc` and `out_01022020.nc` were sent with February second, though the feed had watched them being written. So were
`MMYYYY`, and the years `-21000` and `-20000`. 0.4.0 heeded the order of writing only if it bore out another reading that it knew: every permutation of up to six numbers, a
countdown, or two more kinds of decimal point. Any other disagreement was put down to copying.

| Option | Why not, or why |
|---|---|
| Add readings for dates without separators | The next format would be missed too. |
| Follow the order of writing | `cp *` writes `out-10` before `out-2`. |
| Ignore disagreements of under a second | A quick solver with dated names would still count wrongly. |
| Refuse every disagreement | It refuses `cp scratch/out-*.vtu .` from the tenth step on. |
| **Refuse a disagreement, unless the names cannot be wrong** | Chosen. |

Only the last was built. The names are taken to be right in two cases.

- **The files' own times rise in that order.**
- **They are a plain count:** one number, rising by equal steps, in three files or more. That misleads if it counts down, as negative years do, or wraps round, as the hours
  12, 18, 00, 06 do, and those two orders of writing are refused. But a copy of 8, 9, 10 in the order of the alphabet looks like a wrap, so that one order passes.

Otherwise `--by-name` is the user's word. It is apart from `--own-files`, which most feeds by hand now need, and which would have turned this check off for them all.

A rise of the files' times does not show that they are one try's: a longer try leaves an ending whose times rise too. So, without a command, a series is also refused if its last files are all
over a second older than those before them.

**A tester who had not written it** found one fault each way. Dates that end with the year counted wrongly once `cp *` had hidden the order of writing, so such names are now
refused wherever neither day-first nor month-first gives their order. And `cp *` of the times 0, 600, 1200, 1800, 2000 was refused for its uneven steps. An order that is just the alphabet's now
passes, unless it counts down or the numbers may be decimals; so does a shuffled count from 0. Three files in a folder's own order may still look like a wrap, and be refused.

**What is left.** Files with no times of their own, and with other misleading names, count wrongly if their order of writing is lost too: they were copied in the order of those names,
or written within one tick of the disk's clock. `--preview` shows the order.

**Tests.** `tests/system/test_feed_order.py`.
