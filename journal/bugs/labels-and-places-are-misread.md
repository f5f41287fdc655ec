# Years, ids, datums, areas and longitudes were misread

**Found by** a model's test of 0.6.0.

| How it showed | Cause | Mend |
|---|---|---|
| `1991` and `1991.0` were two years, so an annual chance was 0.4 for 0.2. Strata were split likewise. | Labels were compared as text. | Numbers are compared by value. Strata that differ only in case are joined, which can only widen an interval. Such years are refused, as blank ones are. |
| `event == 202001010600000002` chose three runs. | Whole numbers became doubles. | A question may not use a column with one beyond 2<sup>53</sup>. |
| A change of datum that may be 35 m off was called "a few metres". | The warning was a fixed text. | GDAL does not say which way PROJ chose, so a bisection finds the least accuracy that can be asked for without moving the points. |
| Half of a mesh across the date line had no data. `--window` and a footprint's window missed it too. | Longitudes were not wrapped. | They are. A window that takes in both ends of a global grid is refused. |
| GeoJSON was refused for a flume at the origin. | Any file with small numbers was taken to be in degrees, and any other not. | Only GeoJSON is doubted. Any other format is believed, or refused if its numbers cannot be degrees. |
| An outline's area was 12,000,000 for 12 km². | It was measured in the units of the `crs`. | It is measured in the mesh's, which the table `study` now names. |

**Tests.** `tests/system/test_gis_inputs.py`, `test_annual_maxima.py`, `test_strata.py` and `test_feed_footprints.py`.
