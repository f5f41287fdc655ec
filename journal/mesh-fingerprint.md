# A run on another mesh

**The problem.** A serial `renumberMesh -overwrite` in a run's script gave its cells other ids. Every id
still appeared once, so the run counted, and its values went to the wrong places. Quorra knew only ids,
and any solver can go wrong in this way. The check had to work for any partition, survive round-off, and
catch the first run, or every run, where the study has a `[mesh]`.

## What to compare

| | |
|---|---|
| A hash of rounded centres | Some centre always lies near a rounding boundary. We printed a million random centres in a 400 m cube with six digits. Rounded to a grid of one metre, 1,133 of them still changed, and one is enough. |
| Every centre, against a file in the study's directory | Exact, but each run of Lockgate would read 192 MB, and the ledger cannot hold so much. Not built. |
| A sample of some thousand centres | Good messages, but blind to the cells left out, and 100 KB with each admission. Not built. |
| **Sums of the centres, with pseudo-random signs** | 16 sums for each axis, 424 bytes in all. Ranks add their own cells, in any order. |

The last is a random projection. The mean square of the differences between two meshes' sums estimates the
mean square distance between their cells of the same id, so a tolerance has a plain meaning, and a message
can give a distance. `renumberMesh` moved the dam break's cells by about 0.6 m, in a flume of 1.6 m.

**The tolerance between runs** is what six printed digits can lose: 1e-5 of the distance from the origin.
In map coordinates that would be 50 m, so it is capped at a thousandth of the mesh's size, unless float32
loses more. Two cells in 100,000, five columns apart, cannot be swapped unnoticed.

**Against `[mesh]`** it is half a cell's width more. OpenFOAM's centres are centroids, a `.vtu` gives only
corners, and other solvers have other definitions. Each axis has its own tolerance, because a 2D case is
one cell thick, and that cell may be thicker than the flume is long.

## What to compare it with

Both the study's `[mesh]` and the other runs, always. `[mesh]` may be changed between starts, and so cannot
alone keep two numberings out of one map.

The solver compares itself with `[mesh]`, whose fingerprint `quorra up` leaves in the directory and sends
to other hosts with the study file. The ledger compares runs, because only it can order two first runs
that attach at once. If the first *admitted* mesh were kept for good, one wrong run that died would block
the study. So an attempt must match those that are live or committed, and a mesh is forgotten when all its
attempts have been fenced.

## Measured

- One rank with 8 million centres takes 0.5 to 0.6 s longer to attach, on a busy machine.
- We ran 80 runs of 200,000 cells, six at once, while a leader, a rank or etcd was killed every 3 s. Eight
  runs were shuffled, and five had two cells swapped. The other 67 counted, and those 13 did not.

## Fields that OpenFOAM cannot send

`wallShearStress` is a cell field by type, but fills only its boundary. A list of such names would never be
complete. So a field is refused if it is zero in every cell and not on some `calculated` patch.

A function object that comes after Quorra's is a time step behind, which was just as silent. We first
compared the field's `timeIndex` with the solver's. That refused a good `vorticity` too, because OpenFOAM
1912 updates the index only of fields that keep an old time. The check now uses the registry's event
numbers: a function object's result must be newer than some change that the solver has made to its own
fields since the last send.
