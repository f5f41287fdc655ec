# The time that a build takes

A clean build took 128 CPU-minutes, and every checkout repeated it. An edit of `estimator.h` recompiled 394 of 624 objects.
The average source has 161 lines of its own, so nearly all of that time went on headers.

All figures are from GCC 12 on a shared machine with 32 cores. After the first build, its load was between 40 and 170, which inflates CPU times.
Each figure is one trial, so compare only those that stand in one row.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| ccache, with relative paths | A second checkout of the same commit | 4 min 47 s | 28 s |
| `QUORRA_FIELDS` as templates | `election.cpp`, `weights.cpp` and `timers_test.cpp` | 20, 28 and 33 CPU-s | 14, 20 and 23 CPU-s |
| Batches | Six files of `api/service` | About 90 CPU-s, estimated | 42 CPU-s |
| `spec.h`, `slab.h` and `questions.h` | Objects that include `estimator.h` | 394 of 624 | 85 of 366, with batches |
| Thin archives | Copies of objects in the static libraries | 226 MB | None |
| `-gz` | The program | 105 MB | 42 MB |
| No experiments by default | Their compile time | 84 s | None |
| **All together** | A clean build | 128 CPU-minutes | **70 CPU-minutes** |

The estimate for the batch is the six files' 126 s in the first build, less the 30% that the templates save.

**The macro was the surprise.** We had blamed the size of the libraries' headers. But preprocessing took 1% of a file's time, and
instantiating templates took 41 to 44%. Clang's `-ftime-trace` showed why. `QUORRA_FIELDS` gave each struct two functions that returned
`std::tie` of its members. Their return type was deduced, so every file that included `messages.h` instantiated two tuples for each
message. The macro now passes the members to a callable, and nothing is instantiated until a struct is encoded.

## Batches

A batch is a generated file that includes up to eight sources. Its cost is that an edit of one source recompiles them all:
about 40 CPU-s under that load, where one source took 14 to 23.

- **CMake's own unity build** includes each source by its absolute path. That path reaches the object through `__FILE__`, so ccache could
  not serve a second checkout. It also fills batches by count, so that a new file moves its neighbours into other batches. We did not time it.
- **Ranges of names** keep a batch's members when a file is added. They also keep apart two files that use the same private name, so the
  only functions that we renamed were ten called `define`, in `cli`.
- A batch is linked whole. That showed one dependency that had not been declared, of `api/client` on `study/config`. For the same reason, the
  solver's library has no batches.
- `rank`, `coordinator` and `protocol` have none, because each planted bug replaces one of their objects.
- A batch hides a missing `#include`. `scripts/tidy` still compiles each source of `src` by itself, and so finds it.

## Tried and left

| Option | Result | Why not |
|---|---|---|
| A precompiled header of the standard library, fmt, spdlog, JSON and GoogleMock | Those three files took 11, 15 and 19 CPU-s, for 14, 20 and 23 | It saves a fifth where batches save a half. Each set of flags needs its own, of 130 to 160 MB and 15 CPU-s. |
| Linking the program with gold or lld | 4.6 and 3.8 CPU-s, for 9.6 | It saves 5 s, and the bundle's tests have only met the default linker. |

## The tests

Spin and the planted bugs took pytest's workers from the tests on real processes, though they only compute. They now run beside the unit
tests. The simulation's scenarios were one process, which we saw pass seven CPU-minutes, and are now 16. Long tests start first, by
their recorded times. The gain of each of these three changes has not been measured.

## Open

- Our aim was 60 CPU-minutes. The 70 were measured at a load of 40 to 100. A quiet machine has not been tried.
- ccache does not serve the planted bugs, which compile one edited file each, without optimisation.
- 216 of the 366 objects include `spec.h`, so a new member of `EstimatorSpec` still recompiles most of the tree.
- A file that moves a `Message` instantiates that whole variant, which took a tenth of Clang's time on `timers_test.cpp`.
