# An idle dataset brought back a study that was being deleted

**How it showed.** `rm -rf` failed with "Directory not empty" while a notebook was open, and `secret` and `identity` were back.

**Found by.** A model-run test of the readers.

**Cause.** Each renewal of the dataset's pin checked the directory, and that check also mends files from their spares.

**Fix.** Only `quorra.open` mends. Every later look uses `quorra_recheck_directory`, which never writes. Ending the thread at a stop would have missed a study that is deleted while it runs.

**Cost.** One more function in the C interface.

**Test.** `test_an_open_dataset_does_not_bring_back_a_study_that_is_being_deleted`.
