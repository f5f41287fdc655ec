# What an edit is

**The problem.** A file passed for an edit if it differed from the directory's cache, which a supervisor renews unseen. So the same command with an untouched file put a withdrawn run back, and lowered
`replicas`, in silence. `quorra reweight` had its own reader, its own idea of what its user had seen, and its own settings, and `quorra extend` never looked at the table. Model-run tests of the
operator's tools and an audit showed each of these on real processes.

## The rule

An edit is the difference, key by key, between a file and the one that was last given. It is applied to what the ledger has. If both have changed a key, and differently, it is refused once.
Each table and each mesh's file counts as one key. `up`, `run`, `reweight` and `extend` all go through [`given_file.h`](../src/cli/operate/given_file.h), and then through one proposal, which names the revision that it may replace.

"Last given" is the later of two records in the roster: the last file that was given on this machine in this directory, and the last time that this very file was given anywhere.
A file is known by its name, and by its folder's path, inode number and birth time.

| A file that has no record | It is compared with |
|---|---|
| The study has only ever had one directory | The study as it is, so the whole file applies. |
| It has several | The study's first file. A value that the study had when this host joined is no edit either. |
| It has several, and was edited before there were records | Only the latter. Keys that the file lacks stay. Others that differ are [refused until its text changes](bugs/a-repeated-command-undoes-an-edit-after-an-upgrade.md). |

## Options

These were weighed on paper, against the tests that there were.

| Option | Verdict |
|---|---|
| Refuse any file that lacks another's edit, and apply it whole the second time | A batch job that submits itself again would undo that edit. |
| One record for each host | Hosts with their own directories often share the project's folder. Each edit of that one file would conflict with the last, and taking one back on another host would be no edit. |
| One record for each file | One user who goes from a file to a second, and back, means the first again. |
| The records in the ledger | A new stored format, and a start must know its keys before there is a ledger. |
| Merge `withdrawn` run by run | A list that leaves a run out could no longer bring it back. |

## A wrong guess

That every new revision is an edit. A study's first start makes two with the same text, and hosts look only when the text changes. So a sound edit was refused on a host that had fetched the first.
The revision now binds only an edit that has waited, and only once the ledger has had two more.

## What it costs

- When two edits are merged, the study's own copy of the file has one dotted key on each line, and no comments.
- The roster has three items for each machine and file that gives edits, each with a checksum of every key.
- An edit that waits is dropped if the ledger has had any other meanwhile. So is that of a host which has missed one and finds no leader. The same command then works, and undoes nothing.
  A file that changes no key is never dropped so: it [follows the ledger](bugs/a-run-is-refused-for-an-edit-that-its-host-missed.md).

## Limits

- Ranks that an edit adds start at once, since the ledger may need their memory to accept it. If it refuses, a command that has waited drains them again. Drains wait.
- The first mesh file that a host gives is taken as it is, unless counted runs contradict it.
- Machines that were cloned from one image, with the project's folder in it, pass for sharing that folder.
