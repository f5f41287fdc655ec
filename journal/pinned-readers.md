# Many readers of an epoch that has passed

A rank had only its newest states in memory. For any other epoch it loaded a checkpoint and replayed the log, for every read, and threw the
result away. One cell at every step thus cost a whole shard. `scripts/bench pinned-readers` has 100 readers ask about once a second, of 2 million
series with `error = 2`, while four runs a second go on.

## The design

- **Rebuild once.** A rank keeps the bundles that it rebuilds, and a thread that needs one which is under way waits for it.
- **Better, never.** States are immutable, so keeping the newest costs only pointers, until the study moves on. When a snapshot is taken, the leader
  sends each shard a `Read` of no steps, which means "keep this".
- **The last epoch that was shown is kept too,** for 30 s, in room that nothing else wants. Every map pins its epoch briefly, so ranks go by their newest pin.
  At first a shard went by its own reads, which gained nothing: the viewer then asks about other shards. Ranks with over 512 MiB of state do not, since [viewers seemed to double their memory](lockgate-with-error.md#the-second).
- **No new memory.** Past states have what the plan allows for staging and overflow and those do not use, and are dropped when that is needed.
  A budget of their own would have raised every plan by a whole state, for readers that most studies lack.
- **What is being read is not displaced** by another epoch. If two do not fit, taking turns would rebuild both for ever.
- **The disk still decides** whether an epoch is kept, so 410 means what it did.

## Measured

Three runs each. The machine's load average went from 10 to 230, and the old code's two worst runs were at its busiest, so CPU time is the fairer figure.

| | Reads' p99, s | Refused | Answers | Ranks' CPU, s | Acknowledgments' p99, s (without readers) |
|---|---|---|---|---|---|
| Before | 22, 2.4, 15 | 2, 0, 0 | 155, 927, 437 | 22, 54, 37 | 2.8 (0.31), 0.16 (0.12), 3.3 (0.49) |
| Both changes | 0.022, 0.028, 0.077 | 0 | 1,513, 1,536, 1,613 | 13, 12, 13 | 0.066 (0.066), 0.10 (0.077), 0.13 (0.099) |
| Only rebuilding once (`--pinned-late`), one run | 4.6 | 0 | 1,175 | 20 | 0.43 (0.92) |

Without readers the ranks took 6 to 11 CPU-seconds.

## What is left

With `--pinned-late`, side by side, keeping the last that was shown took the p99 from 5.3 and 14.5 s to 0.05 and 0.72 s, and the ranks' CPU from 19 and 17 s to 11 and 9.
An epoch is still rebuilt, and its first readers wait for seconds, if a newer one has been shown before it is read again, or if its shard has moved. Starting from the nearest kept state would shorten that. A rank with no idle memory
replays as it always did.

A tester who had not written it read two pinned epochs 485 times, while two ranks of four were killed and one was drained, and every answer was as at first.
With 36 pins and bursts of 32 runs, the largest rank peaked at 362 MB, of a planned 469. In about one simulated study in seven, readers now send the `Read` of no steps.
