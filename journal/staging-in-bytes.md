# Staging in real bytes

A rank's staging had equal slots, each the size of a run's floats. A binned field's codes are about a tenth of that on a flood, a little over it at worst,
and differ a hundredfold from run to run. With equal slots, coding at the solver would have saved the network, and none of the memory.

The slots have a purpose, though. A rank that gives out room piece by piece can fill up with halves of runs, none of which can finish.
And nobody knows how large a run's codes are until its last step has been computed.

## The options

Only the last was built. The first two were rejected on paper.

| | Why, or why not |
|---|---|
| Count the bytes as they arrive, and keep one slot of the worst size for the first run in the leader's order | A rank must stop a sender in mid-run, and what is already on its way overruns the budget. Unbuffered runs could not be promised room. The spare slot alone is ten usual runs. |
| Set aside a guess from the run's pace so far, and evict if it proves short | A flood grows, so the guess is usually short, and every eviction wastes what was sent. |
| **Set aside a bound: the codes that the sender has made, and the worst case for its remaining steps** | A slot is still enough for the whole run, so the argument against deadlock is unchanged. The bound only falls, so no run is evicted for growing. |

The bound suits [the forecast](staging.md). A run calls the ranks only near its end, when few of its steps remain, and a sealed run has its exact size.
A sender repeats its opening whenever the bound has fallen by a quarter, and by at least 1/32 of the run's floats, and once more at its last step. A rank refuses codes beyond the bound.
A keeper sets room aside for a handoff by the same figure.

## The rules that uneven sizes needed

- **A sealed run that does not fit stops the queue.** No later run gets a new slot, or small runs would take each piece of room as it was freed.
- **The first run in line is staged even if it is larger than the whole budget.** No other run is then given a slot beside it. That is the only way in which the budget is exceeded, and equal slots had it too.
  Our first draft always allowed room for one run of the worst size. A budget that is planned for the expected codes can be smaller than that, and ordinary runs would then have filled the difference.
- **Each binned part costs 128 bytes more than its codes,** up to the worst case, for the rank's records of it. Otherwise dry runs would be free.
- **The room that stays free, or is lent to a long epoch, is counted in usual runs:** a moving average of the last 16 or so. The leader's wait for a batch uses the same average.
  It still admits unbuffered runs by the worst case, since those cannot be sent twice.

Without a binned field, every slot has the same size, and these rules choose the same runs as before.

## What it gained

In the simulation, 38 runs began at once, on 3 ranks, with 6 shards of 2,048 cells, 10 steps and links of 20 MB/s. One run in five was noise in every cell, and the others were wet in 4 cells of each shard.
The comparison is the same build with the senders' bounds ignored. Each range covers three seeds. Times are simulated.

| Budget, in runs of floats | Equal slots: epochs | Seconds | Real bytes: epochs | Seconds |
|---|---|---|---|---|
| 1 | 38 | 1.5 to 2.1 | 13 to 15 | 1.2 to 1.6 |
| 2 | 38 | 1.8 to 1.9 | 8 to 9 | 1.3 to 1.5 |
| 4 | 19 to 23 | 1.5 to 1.9 | 4 | 0.36 to 0.42 |

It has not been measured on real servers.

## What is still by the worst case

- A run that is far from its end. In a small study, where runs used to stream from their first step, they may now wait for room until later.
- The batch of a late primary must fit in a frame, since it cannot refuse a record that is too large. [Its memory goes by the usual size](binned-write-path.md#keeping-wide-shards-from-holding-up-commits). Every other epoch is sized by the last records' real bytes.

## The solver's memory

The same ignorance meets `client_memory`, because an attempt is declared unbuffered when it is admitted. So only the fields that are not binned decide that. If the codes might take a run over its memory,
the library opens an empty spill file, and writes to it only once they have.

With no disk, such a run first kept the rest in memory. It now begins again as an unbuffered attempt, and leaves a note so that later runs without a disk begin that way. So only the runs that are under way then are wasted. None of these was built:

| Option | Why not |
|---|---|
| Be unbuffered whenever the worst case would not fit | Only as many runs as the ranks have slots could run at once, although most codes take a tenth of the worst case. |
| Drop what has been sent, without telling the leader | A run keeps a slot that it has. Two runs could each hold one rank's last slot, and wait for the other's for ever. |
| Let the leader make a live attempt unbuffered | That would waste nothing, but needs a new kind of entry in the ledger. |
