# A mesh that moves was mapped where it began

**How it showed.** A WRF nest that followed a storm moved by its whole width, and the run counted. The maps showed every step at the nest's first place.

**Cause.** Only the first step was compared with the study's mesh. Later steps were checked for renumbering, but a move was allowed on purpose.

**Fix.** Every step's centres are compared with the first step's, in every reader. A cell may differ by round-off and a hundredth of a usual cell.
In NetCDF and HDF5, the coordinates that are not the centres are compared too, since a nest may keep its x and y and change only its longitudes,
and a grid in degrees has no centres in a study in metres. A raster without coordinates is compared by attributes such as `CEN_LON`.
`--moving-mesh` allows the move, and keeps the checks of the first step and of the cells' order.
OpenFOAM's function object has the same rule, and `movingMesh yes;` lifts it.

**Not covered.** Layers that follow the water's surface, whose heights are an array of their own, are mapped by their number.

**Tests.** `tests/system/test_feed_moving_meshes.py`, `test_a_moving_openfoam_mesh_counts_only_if_that_is_meant` and `test_a_mesh_that_moves_however_far_may_not_be_renumbered`.
