# Solids in NetCDF and HDF5 were flattened

**How it showed.** The tetrahedra of an Exodus file became quadrilaterals with no z. The maps had `cell_z` = 0, and ParaView drew flat cells.

**Cause.** A table of corners was always read as polygons, and only x and y were looked for.

**Fix.** The table's label decides: Exodus's `elem_type` or a similar attribute, or UGRID's `volume_node_connectivity`. Without one, cells that share a whole face are solids,
and so are thick cells that share no corners. Solids without a z are refused, and so are cells that could be wedges or quadratic triangles.
A wall or a closed surface keeps its z too. Other surfaces still drop it, since a flood model's z is its bed.
SELAFIN's tetrahedra are solids, and their z is the variable called `ELEVATION Z`, wherever that stands. Sorting an XDMF mesh by its ids keeps each cell's kind.

**Weighed.** Thickness alone cannot decide, since a quadrilateral on a rough bed is as thick as a tetrahedron.

**Tests.** `tests/system/test_solid_meshes.py`.
