# `gunzip` passes over large inputs

**How it showed.** A script unpacked nine files of 10 MB with `gunzip forcing/*.gz`, and summed what it found. The run counted with six.

**Cause.** Beyond 64 MiB, inputs were hard links to a copy that the runs shared, and `gzip`, `xz` and `bzip2` leave such files alone. Beyond 16 GiB they were symbolic links, which `find -type f` passes over too.
A compressed file that nothing listed was a dead end, and `gzip`, `xz` and `zstd` refuse a symbolic link without following it, so that use left no trace.

**Mend.** [Every input is a true copy.](../large-inputs.md) If a dead end has the name of a compressed file, those programs are started through the script that already stood before `find`, which follows each argument once.

**Test.** `tests/system/test_ordinary_files.py`, and `AnInputOfAnySizeIsAnOrdinaryFileOfEachAttemptsOwn` in `tests/unit/launcher/files/mirror_test.cpp`.
