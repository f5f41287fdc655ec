# A rank never deletes what may be the last copy

## The problem

A rank sorted its bad files into two kinds. One that gave an I/O error was kept for a while, since the error might pass. One that failed a checksum, ended too soon or was not listed was
removed at once, since the other holder would repair it. But by default all copies are on one file system, so whatever misleads one holder misleads the others. Model-run tests lost
acknowledged runs by [a moved folder](bugs/ranks-delete-their-files-in-a-moved-folder.md), by [short reads](bugs/short-reads-delete-sound-checkpoints.md), and by
[two brief errors](bugs/two-read-errors-drop-a-sound-log.md). No byte on any disk was wrong. The simulation had missed it all, because it harmed fewer disks than `replicas`.

## The rule

There is one kind. **Whatever looks bad is set aside, and goes only when sound files have replaced it.** [`shard_store_needs.cpp`](../src/rank/store/shard_store_needs.cpp) decides that.

- A segment is replaced when the rank's sound files rebuild its epoch or a later one, and every pinned epoch. Files that count only on the word of a stop's index replace nothing.
- Part of a file in which a start found nothing sound may hold anything, up to two epochs beyond the ledger. It is replaced when the sound files reach that far, or are whole while the study is at rest.
- What is set aside and not replaced is read again every second. So are handoffs.
- A decision is dropped if any segment was found bad or sound while it was being made.

## What else we considered

| Option | Why not |
|---|---|
| Mend each cause, and keep the two kinds | The list of ways to be misled has no end. Zeros from a network file system would have been the next. |
| Look twice before deleting | A fault may outlast both looks. |
| Never delete a bad file | One bad sector in a shared log would hold its room for good. |
| Tell a half-written checkpoint by its contents | It looks like a misread one, yet must go at once, or a full disk has no room for the next. So a draft now has a name of its own. |
| Keep a log whose last record is cut short | Every kill or full disk leaves one. The header is sound, and the file's size shows that the record never counted. |

## What we got wrong

We took the ledger file for safe, since it already had a place to be set aside. The simulation's new fault [showed otherwise](bugs/a-misread-ledger-is-written-over.md) in 2 of its first 2,000 seeds.

## What it costs

A file that is really damaged keeps its room until its repair is whole. A checkpoint takes one more rename. A pinned epoch whose every copy is really damaged gives 503 while it is pinned, and not 410.
