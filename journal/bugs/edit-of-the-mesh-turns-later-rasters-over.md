# An edit of the mesh turned the later rasters over

**How it showed.** With `--any-mesh`, `mesh.file` was replaced in mid-study by one whose rows ran the other way. The later runs counted
upside down beside the earlier.

**Found by.** A developer, following a lead of a tester of the clients.

**Cause.** A raster is turned to follow the study's mesh. With that option it gives no centres, so the servers hold it to no earlier run.

**Fix.** Each run declares which way each field's axes ran, with the new call `quorra_declare_order`. The ledger compares that as it does
[a run's times](edited-times-mix-two-times-in-a-map.md), and refuses a run that differs. To give the mesh's own centres instead would refuse every run
after a mere change of units, and miss a change from a grid to a file.

A first mend kept a note in `locks/`. A directory from which no run had yet counted, as on a host that had just joined, had none.
0.4.0 wrote no such note, and they are no longer read.

**Cost.** One more entry in the ledger for each attempt that feeds a raster. No message or file has a new form.

**Test.** `test_an_edit_of_the_mesh_does_not_turn_later_rasters_over`, in `tests/system/test_feed_mistakes.py`.
