# `Study.map` missed a change of its function

**How it showed.** A second `map` mixed two models after an edit of a decorated helper, a nested dictionary, an array, a dataclass, a slice or another module. A pool that was used again ran the old function under the new one's digest.
A raster with north first was mapped upside down. A closure with an unset variable raised "Cell is empty".

**Found by.** A model's test of 0.6.0.

**Cause.** The digest listed the types that it knew, and all else passed as unchanged. Only the caller took it. A result's labels were dropped.

**Fix.** The digest follows everything that the function names, through all the user's own code, and takes an object by what a copy of it would get. Locks, logs and random generators are passed over. Anything else that has no digest makes every later `map` ask.
Each worker takes the digest before its first call. A result whose labels contradict the mesh or the field is refused.

Lists and arrays were once left out because they may be scratch space. So the digest is taken again after the calls, and that state stands for the one before them. A global that is still unset, and that some function sets, is left out, and the pool's initializer is compared in its place.

**A second round.** A model's test of that fix found edits that still passed: the arguments of a `partial` that `update_wrapper` had named, which 0.6.0 saw, the `attrs` of a dataset, a relative import within the function, a module that is passed on whole, and a cached `__call__`. Each is now followed.
It also found ordinary functions refused. NumPy's ufuncs and compiled patterns are copied through `copyreg`, which the digest now asks. A copy of SciPy's k-d tree or spline has addresses and unset memory, so those are taken by their points and coefficients. An empty global that the pool's initializer names counts as unset.

**Still open.** A module that the function imports in its body is compared by its source, so a variable that the script sets in it is missed. Comparing its variables would refuse each worker that has yet to import it. A dictionary's order is ignored, since one that is built from a set has another in each process. Thread-local values are passed over with the locks.

**Not taken.** Turning a labelled raster round. A study that had begun upside down would then hold runs of both kinds.

A study of 0.6.0 goes on if the old digest, which is kept for that, still matches. Its record of the model then shows one declared change.

**Limit.** A file or a program that the function opens itself, and installed packages, are not seen.

**Cost.** Each array that the function uses is hashed twice for each `map`, and once in each worker.

**Tests.** `tests/system/test_python_models.py`.
