# The feed reads what a file says of its mesh and times, or refuses it

## The problem

The feed looked for an `x` and a `y` by a few names. If it found none, it took the file to say nothing, and checked nothing. Each new
program therefore counted unchecked, [with wrong answers](bugs/feed-passes-over-meshes-that-it-does-not-know.md).

To measure that, 354 arrays of the NetCDF, HDF5 and XDMF files in MDAL's test data were read as for a study with a mesh, and a field in metres.

| | Before | After |
|---|---|---|
| Their cells were placed | 169 | 238 |
| Accepted unchecked | 166 | 59 |
| Refused | 19 | 57 |

The 59 are XMDF results, whose mesh is in another file, and series at boundaries and structures. Of the 57, 26 have rows that are not steps, 8 are
in feet, 8 are classes, 11 have a mesh that cannot be read, and 4 refer to values that are not there. The 11 are logs of iterations, and TUFLOW FV's faces of layers.

## Which readers

The plan was to let well-kept readers say where and when the values are. On Debian 12, with times of import beyond NumPy's, taken once on a busy machine:

| Reader | In Debian 12 | Time | Verdict |
|---|---|---|---|
| MDAL | Only inside QGIS's plug-in, which needs about 190 libraries and hides MDAL's C calls | 0.8 s to open a file of 73 cells | It gives datasets its own names, such as `Water Surface/Maximums`, so nothing ties one to the array in `--field`. |
| xugrid, cf_xarray, cf-units | No | xarray alone takes 0.35 s | The tests could not install them. They read only files that follow CF or UGRID, which were the easy part. |
| GDAL | Yes | 0.1 s | For rasters only. All that it would add is six numbers. Without root it needs conda or a compiler. |
| UDUNITS | As a C library only | | Every user would have to install it, to check a label. |
| cftime | Yes, and `netCDF4` brings it | 0.003 s | **Used,** for the calendars. Its parser is not: 1.6.2 reads `2020-01-01 06` as midnight, and drops the zones `-6` and `+1:00`. |

So the plan failed, except for the calendars. A reader that is used only where it happens to be installed would also make one file count on
one machine and not on another.

## The rule

What makes an unknown format safe is not a reader, but that failing to read is no longer silent. There are two questions, in two files.

- `beside.py` asks where the cells are. It follows UGRID, CF and a `GeoTransform`, and then shapes that many programs share: lists of x and y, a table of
  points, and a table of each cell's corners. Those served HEC-RAS, TUFLOW FV, ANUGA, BASEMENT and XMDF. Only ANUGA's corner,
  TUFLOW FV's columns and HEC-RAS's ghosts needed code of their own. A wrong reading does not fit the study's mesh, and so is a refusal.
- `signs.py` asks, if that fails, whether anything in the file tells of a mesh. If so, the run is refused. First, though, variables of unknown
  meaning are tried against the study's mesh, as the array is stored. To match it is proof, whatever their names.

Times go the same way, in `timeline.py`. Units are refused only if both are known and unlike, since a field's `units` are free text.
They are not converted: to refuse costs one edit, and a wrong conversion would not be seen.

**Not chosen: the first of all the readings that fits the study's mesh.** It would accept one area of HEC-RAS for another with as many cells, and a
square raster for its transpose.

## Wrong guesses

- A `GeoTransform` seemed to say which way up a raster is. GDAL writes its rows from the south, and its transform as if from the north. So
  coordinates come first, and a file of GDAL's that has only a transform is refused.
- Any table of two columns whose name spoke of cells was taken for points. On real files, that placed HEC-RAS's faces by `Faces Cell Indexes`.
- A y that changes with time was taken for a moving mesh. In a channel it is the depth.
- A name that ends in x or y, with units of length, was a sign of a mesh. But `bathymetry` is such a name, and `x_bary` without units was missed: of 21 further
  layouts that were made up to be misread, 10 were. The sign is now a pair of names that differ as x and y do, and are not those of a known vector.
- The code that guesses was meant to shrink. `grid.py` did, from 290 lines to 237, but finding the coordinates grew from 118 lines to about 560.

## Cost

Processor time to read 20 steps of a million cells, as the median of five, in two rounds:

| File | Before | After |
|---|---|---|
| UGRID with face coordinates | 22 and 33 ms | 27 and 24 ms |
| UGRID without, which was not checked before | 10 and 18 ms | 145 and 152 ms |
| A north-up raster | 30 and 39 ms | 21 and 22 ms |
| A bare array | 10 and 10 ms | 12 and 12 ms |

## What a tester who had not written it found

Of about 400 small files in other programs' spellings, these kinds counted wrongly, and are mended (`tests/system/test_feed_spellings.py`): layers or members taken for steps; a file's date
hiding its time; times in HDF5 by other names, and SCHISM's without units; survey feet, and times mapped as lengths; classes with a dry 0; `ScaleFactor`, `gain`, and a fill value for the whole file;
and north-up rasters whose lines have unknown names, which the study's grid now identifies. HEC-RAS's dates, a bare `cellsize`, and an origin that gives the study's cells were needlessly refused.
On 412 arrays of MDAL's test data, only five verdicts changed: tables of time and flow, which are now refused as metres.

A second tester took up what was left, and XDMF and SELAFIN (`tests/system/test_feed_contradictions.py`).

- **Units of another kind** are refused, but only among the usual kinds: `m a.s.l.` parses as metres times years, seconds and litres. One of TUFLOW's XMDF files in MDAL's data labels a velocity `m`, and is read as m/s.
- **Steps that all have one time** are refused. Not 0, which is what a writer that is given no times leaves, nor a scalar beside the array, which may be the run's start.
- **A mesh that moved and was renumbered** passed in NetCDF, HDF5 and SELAFIN, which gave no corners, and in any format if it moved by more than its width. The centres are now compared about their means.
- **XDMF** took the first mesh of a file, whichever a step included, and so could count values in the wrong cells. It passed over a dataset's units and a geometry's `Origin`, and refused `X_Y_Z`.
- **SELAFIN** passed over each file's date, and could not be read with clandestine variables. Both precisions and byte orders, its origin and its seconds were right.
- **One guess was deleted.** An array that names a mesh which its file lacks, as SCHISM's and xarray's subsets do, was refused. It says no more of its cells than a bare array does. Corners in one flat list are now read.

## What it cannot tell

The guide lists the limits that users meet. Starting dates are not compared, because an ensemble of historical events rightly has one for each run.

Coordinates whose names, attributes and units all say nothing of a mesh look like data, as `qx` and `qy` are. Times without units are compared with the study's only in
proportion. A step that is late by less than its type's round-off passes.
