# An edit of the mesh turned the later rasters over

**How it showed.** With `--any-mesh`, `mesh.file` was replaced in mid-study by one whose rows ran the other way. The later runs counted
upside down beside the earlier.

**Found by.** A developer, following a lead of a tester of the clients.

**Cause.** A raster is turned to follow the study's mesh. With that option it gives no centres, so the servers hold it to no earlier run.

**Fix.** The first run that counts leaves a note in `locks/` of which way each field's axes ran. A later run that differs is refused. To
give the mesh's own centres instead would refuse every run after a mere change of units, and miss a change from a grid to a file.

**Cost.** The note is each directory's own. One from which no run has yet counted, as on a host that has just joined, has none.

**Test.** `test_an_edit_of_the_mesh_does_not_turn_later_rasters_over`, in `tests/system/test_feed_mistakes.py`.
