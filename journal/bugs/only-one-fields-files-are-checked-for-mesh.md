# Only one field's files were checked against the mesh

**How it showed.** A field whose cells were in the partition's order was refused if it was the first `--field`, and
counted, misplaced, if it was the second.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Centres are given only on attaching, once for each place.

**Fix.** The new call `quorra_check_centres` checks each field's first step against the study's mesh, and the feed
compares the fields with each other. It also refuses a later step that has the same cells in another order, as after
load balancing.

**Cost.** The centres are now worked out for every step that is sent, and each field keeps those of its first.
On a busy machine, a `.vtu` of a million cells took 1.1 s a step, and 0.45 s with `--any-mesh`, which skips that.

**Test.** `test_the_mesh_of_every_fields_files_is_checked`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.

**A second case.** A mesh that both moved and was renumbered passed, since its centres were not the same ones. If a step's
cells have other corners than the last step's, they must now lie near those. See
`test_a_mesh_that_moves_may_not_be_renumbered_too`.
