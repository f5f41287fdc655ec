# An HDF5 virtual dataset counted with zeros

**How it showed.** Each rank wrote a file of its own, and a virtual dataset joined them. Where a rank was slow, or its file was missing, the run counted with 0 in its cells.

**Found by.** A tester of the clients.

**Cause.** HDF5 gives its fill value, with no error, for a source that it cannot open. The feed knew only the pieces of VTK and XDMF.

**Fix.** The files behind an array that is sent are treated as pieces: those of virtual datasets, links and external storage, also below XDMF or NetCDF.
They are awaited and watched, and a run that lacks one is refused. A tester then found three more ways to zeros, which are refused too: a source that is empty, one that is
shorter than the others or than what is taken from it, and a file whose user block hid that it was HDF5. Old sources are taken for an input only if all of a step's are old,
and it is the first step or shares them.

**Cost.** Each HDF5 file is opened once more.

**Test.** `test_a_virtual_dataset_is_whole_only_with_its_sources` and the two after it, in `tests/system/test_feed.py`.
