# The live page

**The problem.** A map has 8 million cells and is replaced at each epoch. The screen has under a million
pixels, and is often a remote desktop on a login node with no GPU.

## Draw pixels, not cells

The page first decides which cell lies under each pixel. After that a timestep is one lookup and one colour
for each pixel, on a plain canvas. For a grid the ranks do the picking, through a strided `box`: Lockgate's
map is 1.3 MB instead of 32. For an unstructured mesh a worker cuts the cells and scan-converts their ids.
Pan and zoom only move the picture, and a finer one follows when the hand rests.

The other way is to give triangles to WebGL. We did not build it, so this choice is argued and not measured.
It would draw 16 million triangles for each picture, nearly all smaller than a pixel; and picking, saving and
machines without a GPU would each need a second path. What we give up is a free 3-D view, and sharpness in
the middle of a zoom.

`scripts/bench page`: 8 million cells, a run committed each second, Chromium without a GPU. Other work kept
the load average of the 32 cores between 80 and 170, so these are single, noisy runs. Times are the median
and the 99th percentile.

| | Grid | Quadrilaterals, at first | Quadrilaterals, now |
|---|---|---|---|
| First map | 1.5 s | 22 s | 13 s |
| Between pictures, zooming | 21, 121 ms | 17, 112 ms | 17, 55 ms |
| Between pictures, playing | 18, 127 ms | 17, 275 ms | 16, 87 ms |
| Another timestep | 236, 366 ms | 941, 10,020 ms | 314, 681 ms |
| Another timestep, zoomed in | 253, 802 ms | 406, 1,163 ms | 84, 393 ms |

At first the page evaluated all 8 million values before it picked those on screen, and fetched them all even
when zoomed in, for a backdrop. Now it picks first, and on a large mesh fetches only the range of ids in view.
That helps as far as neighbours have nearby ids, which is the best case here. The middle column also had the
heaviest load, so not all of the gain is ours.

Our first figure for a grid's timestep was 75 ms, and wrong. The study has four steps, so most came from the
page's own memory. The benchmark now counts only the steps that it sees fetched; the middle column is from
before that, and is flattered.

Slices in any plane, and curved surfaces, came later and needed no WebGL either. The worker turns the mesh's points into the plane's
coordinates and cuts as before; for a surface, each pixel keeps the nearest face. There is no shading, which would change the colours that are to be
read. Values at nodes are not interpolated: between a node that floods and one that never does there is nothing to interpolate.

## One epoch, without naming it

The map, a finer patch, the colour bar's sample and the cell's series are separate requests. The obvious way
to keep them together is to take a snapshot and name its epoch in each. But by then a busy study may have
moved on, and ranks answer for an old epoch by replaying their logs.

So the page asks for all of them at once with no epoch, takes the highest that comes back, and asks again, by
name, only for those that a commit overtook. In the runs of the first and last columns no read needed a replay.
The test holds back a cell's series until another run has committed; with the second asking taken out, it fails
with the map at 2.34 and the cell at 3.15.

## What looking at it taught us

- **A colour bar for each timestep hides the flood**, since the peak would look like the trickle. The range
  comes from a sample of all steps, and is chosen again only when the manifest has grown by a tenth.
- **Real solvers are never dry.** We drew exact zeros as dry, which suited the synthetic spillway. OpenFOAM's
  air holds 10⁻³³ of water, and came out pale blue with a few dry specks. Its water fraction also strays just
  outside 0 to 1, which we rounded out to a bar from −0.1 to 1.1. Both now have a tolerance.
- **Old epochs go quickly.** In the demo, viewed again at epoch 269, even 263 had gone. The page could pin one as it
  opens, but every open tab would then hold disk on every rank for a view that few use. It pins only when
  *Change* or *Hold* is chosen.
- **Without geometry**, wrapping ids into rows would invent neighbours. Cells against time invents nothing, and
  is the usual diagram for a 1-D channel anyway.

## The rules of drawing

**Colours.** Equal steps in value look like equal steps in colour. The bar's range is chosen from a sample of all the
steps, so it holds still while you play them. An end of the bar is pointed if the map goes beyond it. You can type other
ends.

**Dry cells.** Cells that are exactly zero have the colour of sand. If the field is called `water`, `alpha.water` or
`h`, or has `depth` in its name, the page calls these cells dry, along with any below 10⁻⁶. *Dry up to* sets another cutoff. A time that never
comes is grey.

**Earlier epochs.** The servers keep an earlier epoch only until their next checkpoints, and a study that has been
stopped keeps few, if any. *Change* compares with the epoch that had half as many runs. If that has gone, it takes a
later one, and says so. The page then asks the servers to keep that epoch, so choose *Change* early if you want to
follow a long stretch. The servers rebuild such an epoch from their logs, which is slow on a large mesh.

| If the study has | The map is |
|---|---|
| A 2-D grid | Drawn to scale. If there are more cells than pixels, each pixel shows one of its cells, and the caption says so. Zoom in to see them all. |
| A 3-D grid, or a mesh of solid cells | A slice across x, y or z, or in any plane, which you can move. |
| A plane mesh, or one that is one cell thick | Seen along its thinnest axis. |
| A curved surface, such as a boundary patch | Seen along x, y or z, or from any direction. Nearer faces hide those behind. |
| Values at nodes | Drawn like cells: each pixel has the value of the nearest node, and nothing is interpolated. |
| A 1-D grid, a mesh of lines, or no geometry | Drawn with the cells across and time upwards, and the chosen step marked. |

A grid costs the browser the same at any size. An unstructured mesh is loaded whole, and for each step the page fetches
the range of cell ids that is in view. For 8 million quadrilaterals, that is 550 MB once, and then up to 32 MB for each
map.

Every coordinator serves the page. If the one that you loaded it from dies or hangs, the open page turns to another. To
reload the page after that, you need the other coordinator's link, which is under *Servers*.
