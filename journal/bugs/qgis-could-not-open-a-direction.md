# QGIS could not open a file with a field called direction

**How it showed.** After `export --gis` of a mesh, QGIS showed none of the maps, even those of other fields.

**Cause.** QGIS's reader, MDAL, takes a variable for half of a vector if its `long_name` has "direction", " magnitude" or certain other words. Each map's `long_name` was its name.

**Fix.** A map on a mesh has no `long_name`. MDAL then shows the variable's own name, and looks for no words in it. So no list of words has to be kept. `comment` still says what the map means.

**Test.** `test_qgis_takes_no_map_for_half_of_a_vector` in `tests/system/test_gis.py`.
