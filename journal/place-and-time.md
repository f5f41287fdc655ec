# Putting exports at the right place and time

## The problem

Each file was read back with GDAL 3.6, QGIS's MDAL, xarray and pyproj. At 0.4.0:

| The study said | What a reader showed |
|---|---|
| `hours since 2020-03-01T06:00:00Z` | QGIS began at midnight. MDAL reads an hour only from `DATE HH:MM:SS`, and no zone. |
| `minutes after 2020/3/1 6:15` | QGIS began in 1970. |
| `weeks since 2020-03-01` | xarray refused the whole of `maps.nc`. |
| `hours since 01-03-2020` | It was passed on as a date, for each reader to guess at. |
| `units = "km"`, `crs = "EPSG:27700"` | A grid at 452 km was put at 452 m. |
| `crs = "EPSG:4326"`, and no `units` | The GeoTIFF called the code a projected system. |
| Any EPSG code | `pyproj.CRS.from_cf` found no system. |

## Dates

The units are rewritten once, where the study file is read, into the one form that all these readers take alike. So the
API, Python, the page and every file agree without code of their own. Zones are moved to UTC, since MDAL has none.

Only a date that begins with a year of four digits is read. We did not accept `13/03/2020` for being unambiguous: the
same user's next study may begin on the 1st. Text that begins with a digit, or has two numbers, is taken for a date and
refused; "since the 1953 breach" stays a label. A month's name with a year is refused too.

Weeks, months and years keep their values in `maps.nc`, with "after" in place of "since". The file for a GIS has them in
seconds, with UDUNITS' mean month and year.

## Reference systems

| Option | Verdict |
|---|---|
| A table of our own | Not built. It would need each code's unit and text. |
| pyproj | Not built. Exports are written by the program, which runs without Python. |
| PROJ's C API | Chosen. |

Medians of 21 alternating starts, on a busy machine: `quorra --version` took 22 ms for 19, since PROJ is loaded, and
`quorra plan` 38 ms with a `crs` for 27 without. Each process looks a system up once. The solver's library does not link it.

PROJ gives no CF parameters. The file for a GIS has them from a table of ours, for longitude and latitude and four common
projections. For other projections, and in `maps.nc`, a reader that takes no `crs_wkt` finds no system.

Files for a GIS are scaled to the system's unit, so that they keep their EPSG code. `maps.nc`, Python and XDMF keep the
user's numbers, and PROJ restates the system in the mesh's unit. Plain "ft" means the system's own foot if it has one:
the survey foot differs by 2 millionths, which is 2 ft at New York's false easting.

## Stored studies

A file that the user gives is checked; a stored one is not, or it could not be opened. It loses the unclear date or system
from `maps.nc`, and exports for a GIS are refused, until the study is started with a corrected file. A `maps.nc` whose
study has a date or a `crs` is out of date once, so that the old labels do not live on.

## The page, and bounds that are written

- **Corrected units.** Patching each part of the page would have left the next one stale. It compares `/v1/study` before each
  new epoch and twice a second, and reloads itself. The address keeps the view.
- **Rounding.** A bound is rounded outwards. A margin also takes in the rounding of its estimate: a mean of 1234.5678 is written
  1234.6, which is far outside a margin of 0.0001. The report had the same fault: 4.86% for a bound of 4.8643%.
- **Numbers that are typed.** Chromium's own input drops the comma of "1,5" before any script sees it, so the inputs take text.
- **Live.** Only the launcher's host knows that a study stopped early, and Ctrl-C leaves no record. So the page says what it
  can see, that no run is running. It allows 3 s between runs, or 30 s in a study without a `command`.

## What a tester who had not written it found

Of 21 systems and grids, read back with GDAL and pyproj:

- One row or column was put at (0, 0) by GDAL's NetCDF driver. `GeoTransform` alone placed the column, but upside down, so
  a column is now written from the north. Without a `crs` there is no variable to carry that attribute.
- A site's `.prj` in kilometres lost its `TOWGS84` in `maps.nc`, which moved it by 115 m.
- `EPSG:4979` left the GeoTIFF without a usable system. `OGC:CRS84` and a `.prj` with a byte-order mark were refused.
- Longitudes over 180, grads, south-facing axes and ESRI's compound systems were right.

The bundle had no `proj.db`, so it refused every `crs` on a machine without PROJ. It now has its own.
With a table of 26 MB, `/v1/study` took 0.17 to 0.22 s on a busy machine; the page rests ten times as long between calls.
