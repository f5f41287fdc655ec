# The study's definition lives in the ledger

**The problem.** In 0.4.0 the study's file and its table were an item of the roster, which hosts merge by taking the highest
version. The roster's own header said that a stale item can never make an answer wrong, and this one could: it decided which
parameters a run was launched, listed and exported with. So its version had grown into a run count and a clock packed into one
integer; coordinators noted extensions in the roster before the ledger took them; the ledger kept a digest of the rows, which every
reader had to compare; and a leader put old texts back when newer ones lacked those rows. A review of the bug pages put 22 down to
this (model-labelled).

## The design

- `Draft` and `Define` put the text and the table in the ledger. `Define` names the revision and the run count against which the
  leader checked it, and does nothing if either has moved. That one rule replaces the notes, the clock and the putting back.
- Parameters are served, launched and exported from the ledger's definition alone.
- `definition` is a cache. An edit is a proposal beside it, which names the digests that it may replace.
- A stored study's first definition is the newest that its hosts have between them, if that has the ledger's rows. It changes no setting.

## Options

These were weighed on paper; none was built twice.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a large table gets in | Pieces of 256 KiB, the table first. A revision keeps the pieces that it begins with. | One entry: etcd refuses over 1.5 MiB. Whole revisions: each edit of a comment would add the table to every rank's ledger for ever. |
| Where pieces wait | In the leader's memory, by checksum, until the edit has been judged. | Straight into the ledger: refused edits would stay there for ever, and two editors' drafts would interleave. |
| Memory | Entries and both states share each piece. | Plain strings: three copies in every rank. |
| How hosts hear of an edit | The roster has the digest last seen, as a hint to ask the leader. | Polling: a connection from every host, for the whole study. The texts in the roster: that is the old design. |
| Who records the first definition | Whoever first finds none: a supervisor, or the starting command. New and stored studies take the same path. | The founding entry: a second path, which stored studies could not use. |
| What a proposal edits | Digests. | A revision's number: a stored study's hosts have none, and a start on a machine with other cores makes a revision with the same text. |

## Wrong guesses

**That the roster could lose every key of the study.** With separate directories, a change of `etcd` or `etcd_members` must reach
every supervisor before any ledger can be had, and so must `overflow_memory` before a rank starts. So `[server]`, and the timeouts
that a coordinator starts with, stay in the roster as `start-keys`. No answer depends on them, and a refused edit puts the ledger's back.

**That a file which differs from the ledger's is always an edit.** A host that has been away, and is started with its old file,
would then undo the others' edit. Nor can the host's cache tell: see [what an edit is](edits.md).

## What it costs

A table of a million rows and 48 MB, with 400,000 runs on three ranks of one busy machine. Each figure is from one try.

| | 0.4.0 | Now |
|---|---|---|
| First `quorra up` | 16.0 s | 19.2 s |
| `up` again, from a stop | 16.7 s | 11.6 s |
| `up` with an edited comment | 13.9 s | 12.0 s |
| A rank's memory | 475 MB | 293 MB |
| etcd's memory | 30 MB | 330 MB |
| The directory | 236 MB | 511 MB |

## What a tester who had not written it found

On real processes, with hosts as namespaces and studies that 0.4.0 had made:

- **A refused edit drained ranks.** A host that had missed `ranks` going from 3 to 5 was started with a new comment, before there was a leader. Its
  file was refused, but the two ranks were gone, and the right file did not bring them back. Keys now wait if the roster shows that the file is stale.
- **A stored study's host undid the edit that it had missed,** with its own unchanged file, since only a cache with a mark counted as unedited. That
  lowered `replicas` too. A file is now unedited if all that it could replace is itself.

These held: the leader's host switched off during edits with 100,000 to 300,000 rows; two edits at once; an edit on a leader that was cut off; edits under `quorra run`;
ten changes of `replicas`, each followed by a power cut; a raise with a host off, full or rolled back; the first start killed at 17 moments; hosts upgraded one by
one; old invitations and backups; restores from different stops; and 0.4.0 given the migrated study, which changed none of its data.

## Limits

- A definition has at most 512 MiB. Every rank keeps every revision's new pieces, so an edit near the top of a large table costs that table again.
- If the only hosts with a stored study's last edit are all off at its first start, the edit is [recorded when one returns](bugs/an-upgrade-loses-the-edit-of-a-host-that-is-off.md).
- A stored study's first start needs some room on the directory's disk. 0.4.0 could start with none.

## A host that stops just after an edit

`test_a_host_that_missed_a_drain_leaves_no_rank_waiting_to_leave` failed once. A host was stopped right after another's edit, before its supervisor had fetched that. Its own next
edit was then refused as stale, though it had been up all along. `quorra down --host` now fetches the definition first, if a leader answers within about two seconds. A host that
crashes in that moment still has its next edit refused once.
