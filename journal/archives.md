# An archive that can be opened

`maps.nc` was called the file to archive, but it had only the cells' centres, and `export`, `view` and `quorra.open` all refused it.

## What the file records

| Option | Verdict |
|---|---|
| The study's file and its stored layout | Not built. Archives are passed on, and a study file has commands, paths and perhaps licence keys. A table may have a million rows. |
| The mesh as UGRID variables beside the maps | Not built. UGRID has no polyhedra, and `quorra.open` would then give other variables for a stopped study than for a running one. |
| A group with the mesh and a description in JSON | Chosen. xarray passes over it, and every writer of a format then serves an archive unchanged. |

The first version copied the archive's `warning` into each export. A map of one kept field then warned about withdrawn runs in other fields. The description now has the facts, and the warning is made from them as usual.

## The page

| Option | Verdict |
|---|---|
| Answer the live page's API from the archive | Not built. That page asks for any percentile, threshold or earlier epoch, and for the state of servers. |
| Pictures that are drawn at export | Not built. It would be a second drawing code, with no value under the pointer. |
| A small page on the live page's surfaces, painter and figure | Chosen. `quorra view FILE` serves the same page, and gives each map when it is asked for. |

At first that page had its own rules for what a cell is, and its own caption. They fell behind the live page's: see [the bug](bugs/a-saved-map-draws-the-greatest-change-like-none.md). It now makes the live page's frames, and only the source of the layers differs.

| How a saved map gets each cell's kind | Verdict |
|---|---|
| Work it out in C++, and store a byte for each cell of each map | Not built. The rule would be written twice again, and the readout would still lack the bounds. |
| Store the layers that the live page asks for, and let the same JavaScript decide | Chosen. An archive had them all but two, the share and the rate of the draws whose change is above 0. A page of one chosen map carries up to four others. |

The modules go into the file as they are, in an import map of `data:` addresses, so the build needs no bundler. An import map does not reach a worker, so this page cuts its mesh on its own thread.
All that comes from the user is deflated and in base 64, so no text of theirs is ever in the markup.

## Speed

From `scripts/bench single-runs`: the ranges of three turns, in seconds, on three cores of a busy machine. The lines of xarray and GDAL are a process of their own too, and check no seal.

| | An archive of 1.1 MB | xarray | Of 413 MB, mostly kept values | xarray |
|---|---|---|---|---|
| One map as a GeoTIFF | 0.03 to 0.05 | 0.55 to 0.59 | 0.18 to 0.20 | 0.71 to 0.79 |
| Every map as a page | 0.04 | | 0.21 to 0.22 | |

Those pages took 163 kB and 580 kB. The archives were in the page cache: from a disk, checking the seal takes as long as reading the whole file.
