// Where the cells lie. Pairs are [across, up], and an extent is a [low, high] for each.
//
// A surface has:
//   normals        the axes that it can be sliced across, the best first, and ANY; none if it is flat
//   hollow         whether it is seen along those instead, as a boundary patch is
//   outlined       whether it has mesh lines
//   plane(choice, field)  the plane to draw, for the choice's `axis`, `turn`, `tilt` and `depth`
//   describe(cell) where a cell is, in words
// A plane has:
//   axes, bounds (an extent), toScale, showsTime, caption
//   stretched              whether it has applied the choice's `exaggeration` itself
//   patches(view)          those that cover the camera's view, the finest last
//   locate(choice, patch)  the place of the choice's cell, if the plane passes through it
// A patch is a raster of about the screen's resolution, whose first row is the lowest. It has:
//   extent, width, height
//   select(step)   the parameters of /v1/maps that fetch its values
//   positions      for each pixel, its value's position in that answer, or -1; without it, in order
//   identify(position)  {cell}; and {step}, if the plane shows time
//   sampling       a remark, if cells are left out
//   outlines       for each pixel, its cell; if they are large enough for their edges to be drawn
import { unframe } from "../data/framing.js";
import { gridSurface, sheetSurface } from "./grid.js";
import { unstructuredSurface } from "./unstructured.js";

// `mesh` is the answer of /v1/mesh, if the place has one. A grid's node is drawn as a cell around it.
// A page that can have no worker gives `startCutter`: see mesh_cutter.js.
export async function openSurface(place, mesh, startCutter) {
  const nodes = Number(place.at === "nodes");
  const byCellId = {
    name: nodes ? "node" : "cell",
    units: "",
    whole: true,
    origin: -0.5,
    spacing: 1,
  };
  const withoutGeometry = sheetSurface({ ...byCellId, count: place.cells });
  if (!mesh) return withoutGeometry;

  const { header } = unframe(mesh);
  if (header.kind !== "grid")
    return (await unstructuredSurface(header, mesh, startCutter)) ?? withoutGeometry;
  const axes = header.shape.map((count, i) => ({
    name: "xyz"[i],
    units: header.units,
    count: count + nodes,
    origin: header.origin[i] - (nodes * header.spacing[i]) / 2,
    spacing: header.spacing[i],
  }));
  const long = axes.filter(({ count }) => count > 1);
  return long.length > 1 ? gridSurface(axes) : sheetSurface(long[0] ?? axes[0]);
}
