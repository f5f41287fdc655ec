# Installing without root

**The problem.** A user without root on a RHEL cluster could not install 0.2.0. The program needs 50 shared libraries at Debian's
versions. The old bundle copied them, but only for other Debian machines, left out Python and the headers, and put them all on
`LD_LIBRARY_PATH`, where every solver inherited them. The solver's library brought seven of them into the solver's own process.

## The solver's library

It now needs only `libc` and `libm`. Each dependency took a different remedy, because Debian has no archive of some.

| Dependency | What we did | What we rejected |
|---|---|---|
| OpenSSL, the C++ runtime | Linked their archives, hidden by the version script. | Doing so in the program too: it must share OpenSSL with libcurl. |
| fmt | One file compiles its out-of-line parts from its headers. | Its header-only mode, which would compile them in every file. |
| Highway | Twenty lines choose the instruction set, which is all that we took from its library. | A second, hand-written conversion. |
| xxHash | Compiled from its header, once for each width of vector, for the servers too. | Its archive, which has no choice of width, and so uses SSE2. |

Linking archives brought two surprises, and the package's tests watch for both. **The static C++ runtime needs a newer glibc than the shared one
had asked of us:** `_dl_find_object` (2.35) and `arc4random` (2.36), where RHEL 9 has 2.34. The library now defines both for itself, from older
calls. And OpenSSL's prompt for pass phrases came along, with its calls of `signal` and `sigaction`. One definition keeps it out.

The price is size, 7 MB stripped, and that a fix in OpenSSL reaches the library only when it is built again.

## The programs

A program names its dynamic loader by an absolute path, so carrying glibc is the hard part. We considered four ways, and built the last.

- *A static program.* Debian has no archive of NetCDF, and a static glibc cannot look up a site's accounts.
- *Patching the loader's path when the bundle is unpacked,* as conda does. The folder could then not be moved, or be read-only.
- *Building on an old distribution.* That is the usual way, but it needs a second toolchain and every library built again.
- *A script runs the loader as a program,* and gives it the libraries' folder as an argument. No variable changes, so solvers inherit
  nothing, and a user's modules cannot put another HDF5 in front of ours.

The script prefers the machine's own loader if that can start the program, since a newer system's module for LDAP accounts may not load into our
older glibc. One thing had to change in Quorra: it started its nodes through `/proc/self/exe`, which is now the loader. It takes the script's path instead.
`ps` still shows etcd under the loader's name.

The wheel holds the same programs, so there is one way of gathering them.

## The conda package

It is the bundle again, in `opt/quorra`, with two links in `bin`. It is marked `noarch: python` although it is built for one processor, so that one file serves every
Python. A recipe that compiled against conda-forge's libraries would be smaller, but would be a second build to keep right, and we did not try it. The Spack and
Apptainer recipes, which neither program had ever read, were deleted.

## Two real solvers, from the wheel

We ran an invented dam breach in two solvers from conda-forge, each with the wheel installed in its own environment. Nothing was written for Quorra but a study file: the mesh was
the solver's `valley.sww` or `geo.slf`, the feed read its output, and the gauges were points. The machine had a load average of about 80 on 32 cores, and each time was measured once.

| | ANUGA 4.0 | TELEMAC-2D 9.0, on Python 3.10 and not as root |
|---|---|---|
| Installing the wheel | 3.6 s, with its virtual environment | 1.4 s |
| The study | 100 runs of 1,920 triangles, 5 at once: 66 s | 40 runs of 1,281 nodes, 3 at once: 94 s |
| NumPy's percentiles of the runs' own files that are outside the bounds | 0 of 336,000, in six fields | 0 of 275,415, in three; each estimate was exact |
| A GeoTIFF of the peak's 95th percentile, at 2 m | All 600,000 pixels have their triangle's value | Within 5e-7 m of Matplotlib's interpolation |
| An outline's area above 0.3 m | 1,366,250 m², as the triangles' | 1,437,803 m², and the pixels' 1,437,812 |

ANUGA's depth was `=stage_c - elevation_c`, and its script had to be told to store the bed at each step, since the breach lowers it. TELEMAC's first try was as root, which Open MPI refuses;
the study stopped and showed that message. The tester had read the code, so this does not measure how long a new user reads.
