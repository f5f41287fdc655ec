# What the maps were made from

[The audit](audit.md#mistakes-and-strangers) made `quorra.open` show a wrong map in three ways, and a stranger interfere with
exports, output and jobs in four. Nothing here was chosen by measurement.

## When maps.nc is current

It had been current if its epoch's number, planned runs and failed runs agreed with the ranks' ledgers. But a study that
goes back to a backup reaches the same number with other runs, and the geometry was not compared at all.

- Comparing manifests would have passed the audit's test. It misses a run that is done again after the restore and
  gives other values.
- A running digest of the committed attempts' tokens, in the ledger's state and in `/v1/snapshot`, was half written
  when bookmarks arrived. A bookmark already names a point of the hash-chained ledger, so that digest was dropped.

The file now records a bookmark, which must belong to the newest epoch of the ranks' ledger. It cannot be
the ledger's head, which moves at every start. At first any bookmark within the epoch would do. But an open Python dataset has no
ledger to look in, so it compared manifests, and a test then made it read the values of a run that had been done again after a
restore. Both now compare the bookmark of the entry that began the epoch, for equality. One digest, `made_from`, covers everything else. It takes the study file's
whole text, and not the keys that matter to an export, so that no new key can be forgotten. The price is a needless export
after a comment has been edited, and a read of the mesh's file whenever a stopped study is opened.

## One identity

Model-run testers then found nine more ways to be given a withdrawn run, old weights or an old baseline. `maps.nc`, the report and the two kinds of
dataset each compared a few fields of their own, at one moment, and often with the directory's cache of the definition.

**Files** now have a `MapsIdentity`, which one function makes from the ledger's definition. It includes a version of the export's contents. An export
takes no study from its caller. It fetches the definition, and begins again if the revision has moved on, both before and after its file takes its name.
The second look matters: an edit that comes earlier finds no `maps.nc` to write again. The report is written by the same function, and names the same identity.

**Datasets** cannot use that identity, since a change of `max_attempts` would end them. They have a `basis`: the few things that can change an epoch's numbers, which
`made_from` includes. One function compares it after every read, with the leader's, or with that of the ledgers on disk.

- Sending the digest with each request, as `weights_digest` does, costs no further request. But each route must remember to take it, which is how `/v1/values` was missed,
  and xarray answers from its cache without any request. So that cache is now behind the comparison.
- Comparing a stopped dataset with `maps.nc` misses an edit by `quorra up`, which writes no file.
- The first version turned xarray's cache off, and checked only the lazy arrays. That left `run_weight` unchecked, which the seeded test found on two seeds of three.
  A slice would also have been fetched again at each use, and forgotten what was written into its `.values`.

It costs one small request for each read of a kept field or of positions. A stopped study's dataset looks at a few files' times for each read, and starts `quorra` if they have changed.
`quorra reweight` takes as long as an export if there is a `maps.nc`, even while the study runs. Every earlier `maps.nc` is written again once. None of these was timed.

## The mesh

A moved project read whatever was at its mesh's old path. The study now keeps a copy, as it does of the table of
parameters. The table travels to other hosts in the roster, but a mesh is too large for that, so one host's copy could
outlive a correction made on another. The copy is therefore named after the mesh's fingerprint, which does travel. Older copies are
kept, because a running coordinator reads its mesh only when it is first asked for it.

A host that joined by invitation has no copy, and exported whatever it found at the original path. It now checks that file
against the fingerprint. Reading the code showed something worse: an export that had to start that host took the file's fingerprint
afresh, and sent it to every other host as the study's. Only a command that is given the study file now takes the mesh.

## Strangers

- **An export's draft** was named by the process id, and NetCDF and HDF5 open it with truncation. It is now created
  exclusively, and they are given `/proc/self/fd/N`. A random name alone would do in `/tmp`, but not in a shared
  folder without the sticky bit, where the draft can be swapped for a link once it is seen.
- **HDF5's locks** protect nothing here, since a finished file is never written again. `quorra` turns them off through
  the environment. Python cannot rely on that, because the user's program may have loaded HDF5 already, so it falls back on a memory map.
- **The link** is withheld only from a regular file that others can read, in folders that they can enter. Scripts that read
  it from a pipe or a private log still work.
- **A job's mark** counts only in a process whose real user is the launcher's. The owner of `/proc/PID` would not do: it is
  root for a stranger's set-user-id program.
- **A page that is left open was not mended.** It sends its token in the clear before it can know who listens. A token that
  changed at each start would pass the audit's test, but would end every saved link at each restart, and would not help when a stranger
  takes one coordinator's port while the study runs. It stays a [stated limit](../docs/operating/security.md#the-http-api).
