# A parameter that was a number became a path

**How it showed.** The slip `2>1` had left a file called `1` beside the study file. The run whose `{gates}` was 1 was given that file's path, read it as 0, and counted.

**Found by.** A tester of the clients.

**Cause.** Any argument that named a file there was made absolute.

**Fix.** A number stays as it is. Its file is brought to the work directory, in case it is meant. The number of ranks, as in `-np 4`, brings nothing: a trial may have left
a folder for the time 4.

**Cost.** A file whose name is a number is no longer among its neighbours.

**Test.** `ANumberStaysANumberThoughAFileHasItsName`, in `tests/unit/launcher/files/work_dirs_test.cpp`.
