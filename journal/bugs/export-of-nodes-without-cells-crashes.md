# An export of nodes without cells crashed

**How it showed.** The values were on the nodes of a `.vtp` with lines or vertices but no polygons, such as a river network. `quorra export NAME.xmf` died of SIGSEGV. `maps.nc` was right.

**Found by.** A tester of the clients.

**Cause.** Only the polygons of such a file are read, so the mesh had no cells, and the export looked at the first.

**Fix.** In XDMF each node of such a mesh is a vertex. `--gis` refuses it, as it does any mesh without flat cells.

**Cost.** None. The lines of a `.vtp` are still not drawn; those of a `.vtu` are.

**Test.** `test_nodes_without_cells_reach_paraview_as_points`.
