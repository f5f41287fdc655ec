// Where the cells lie. Pairs are [across, up], and an extent is a [low, high] for each.
//
// A surface has:
//   normals        the axes that it can be sliced across, the best first; none if it is flat
//   plane(choice)  the plane to draw, for the choice's `axis`, and its `depth` from 0 to 1
//   describe(cell) where a cell is, in words
// A plane has:
//   axes, bounds (an extent), toScale, showsTime, caption
//   patches(view)          those that cover the camera's view, the finest last
//   locate(choice, patch)  the place of the choice's cell, if the plane passes through it
// A patch is a raster of about the screen's resolution, whose first row is the lowest. It has:
//   extent, width, height
//   select(step)   the parameters of /v1/maps that fetch its values
//   positions      for each pixel, its value's position in that answer, or -1; without it, in order
//   identify(position)  {cell}; and {step}, if the plane shows time
//   sampling       a remark, if cells are left out
//   outlined       whether to draw the cells' edges
import { unframe } from "../data/api.js";
import { gridSurface, sheetSurface } from "./grid.js";
import { unstructuredSurface } from "./unstructured.js";

// `mesh` is the answer of /v1/mesh, if the study has one.
export async function openSurface(study, mesh) {
  const byCellId = { name: "cell", units: "", whole: true, origin: -0.5, spacing: 1 };
  const withoutGeometry = sheetSurface(study, { ...byCellId, count: study.cells });
  if (!mesh) return withoutGeometry;

  const { header } = unframe(mesh);
  if (header.kind !== "grid") return (await unstructuredSurface(header, mesh)) ?? withoutGeometry;
  const axes = header.shape.map((count, i) => ({
    name: "xyz"[i],
    units: header.units,
    count,
    origin: header.origin[i],
    spacing: header.spacing[i],
  }));
  const long = axes.filter(({ count }) => count > 1);
  return long.length > 1 ? gridSurface(axes) : sheetSurface(study, long[0] ?? axes[0]);
}
