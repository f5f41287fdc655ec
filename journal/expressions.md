# Expressions and totals

## The problem

In a trial with ANUGA, the hazard and the flooded area had to be coded in the solver, and a `.sww` file, which has a stage and an elevation, gave no depth.
The arithmetic is needed in the solver's library, which may depend only on the C library, and in the feed, which is Python.

## The parser

| Option | Finding |
|---|---|
| muparser | The first guess. Debian's 2.3.3 has no archive, and links libgomp. With `OMP_PROC_BIND=true`, as in many batch scripts, merely loading it pinned a process to core 0 (`LD_PRELOAD=libmuparser.so grep Cpus_allowed_list /proc/self/status`). Every server and solver that `quorra` starts would inherit that. |
| muparserx | In Debian, but not in conda-forge. |
| ExprTk | In conda-forge, but not in Debian 12. |
| **Boost.Spirit X3** | Only headers, which the build has already, so no package gains a dependency. The price is a grammar of 30 lines. |

Only the `quorra` program parses. It makes a postfix program, which the library finds in the study's identity, and which the feed passes to the library.
So there is one parser and one evaluator. That works on 512 cells for each instruction, in loops that the compiler can vectorize.
`0 < h < 1` is refused, since C and Python read it differently.

## The cells' areas

The library reads no meshes, and areas in the identity would cost every process 8 bytes a cell. So each start writes them beside the mesh's copy.
The first MPI rank reads them, and broadcasts them in pieces. A mesh can be edited, so each run declares their checksum, and the ledger
refuses a run that disagrees with the others, as it does for times.

## What it costs

Measured as for [runs of any length](runs-of-any-length.md#what-it-costs), by step and then by time.

| Microseconds a step | 2,000 cells | 4,000,000 cells |
|---|---|---|
| Two sends, `depth * (u + 0.5)`, and its peak | 4.6, 4.5 | 19,100, 30,800 |
| NumPy, for that product alone | 2.7 | 3,900 |
| One send, and the total of `cell_area * (depth > 0.1)` | 3.7, 2.5 | 11,200, 13,500 |
| NumPy, for that sum alone | 5.6 | 7,200 |

The hazard makes six passes, over 88 bytes a cell: three checks, a copy of the field that comes first, the arithmetic and the peak. Fusing them was not tried.

Feeding 20 steps of 4,000,000 cells from NetCDF took 0.5 to 1.0 s for a plain array. With `max(s - z, 0)` it took 1.65 to 1.92 s in three runs, and 1.20 to 1.49 s once the
arrays were stacked as rows, and not as columns. With 2,000 cells, either takes 0.4 s. `run.parameters` is one request to the leader, and took 19 to 55 ms.

## What the solver holds

Fields that are combined must be sent at the same steps or times. Those that come early wait in the solver's memory, up to `runs.client_memory`.
Each derived field costs it 8 or 16 bytes for each of its cells. For `cell_area`, a node has an equal share of each cell around it.
