// Holds an unstructured mesh, and finds the cell under each pixel (see unstructured.js).
import { unframe } from "../data/framing.js";
import { areaVector, isFlat, isSolid } from "./cell_shapes.js";
import { Section } from "./section.js";

const SAMPLED_CELLS = 100_000;

// Returns a function that calls the method of that name.
export function meshCutter() {
  let mesh;
  let atNodes;
  let turned = {}; // the mesh, in the coordinates of one basis
  let section;

  // A cell where the longitudes wrap round is drawn from copies of its points that lie together.
  function closeSeam() {
    const points = new Float64Array(mesh.points.length + mesh.seam_points.length);
    points.set(mesh.points);
    points.set(mesh.seam_points, mesh.points.length);
    mesh = { ...mesh, points, connectivity: mesh.seam_connectivity };
  }

  function nodeOf(point) {
    const copies = mesh.seam_nodes ?? [];
    return copies[point - mesh.points.length / 3 + copies.length] ?? point;
  }

  // Whether every point lies at one end of the axis or the other.
  function isOneLayer([lows, highs], axis) {
    for (let at = axis; at < mesh.points.length; at += 3) {
      const inset = Math.min(mesh.points[at] - lows[axis], highs[axis] - mesh.points[at]);
      if (inset > 1e-6 * (highs[axis] - lows[axis])) return false;
    }
    return true;
  }

  // Those along which some flat cells are not seen edge on, from the one that shows the most.
  function axesThatShowFaces() {
    const areas = [0, 0, 0];
    const stride = Math.ceil(mesh.types.length / SAMPLED_CELLS);
    for (let cell = 0; cell < mesh.types.length; cell += stride) {
      if (!isFlat(mesh.types[cell])) continue;
      areaVector(mesh, cell).forEach((area, i) => (areas[i] += Math.abs(area)));
    }
    const axes = [2, 1, 0].filter((axis) => areas[axis] > 1e-6 * Math.max(...areas));
    return axes.sort((a, b) => areas[b] - areas[a]);
  }

  function pointsIn(basis) {
    if (String(basis) === "1,0,0,0,1,0,0,0,1") return mesh.points;
    const from = mesh.points;
    const points = new Float64Array(from.length);
    basis.forEach(([x, y, z], i) => {
      for (let at = 0; at < from.length; at += 3)
        points[at + i] = x * from[at] + y * from[at + 1] + z * from[at + 2];
    });
    return points;
  }

  const methods = {
    // A mesh is `thin` if there is only one way to see it: it is plane, or it is one cell thick, as
    // OpenFOAM's are for 2-D flow.
    open(buffer) {
      const { header, array } = unframe(buffer);
      mesh = Object.fromEntries(
        Object.entries(header.arrays).map(([name, one]) => [name, array(one)]),
      );
      if (mesh.seam_points) closeSeam();
      atNodes = header.at === "nodes";
      const cells = mesh.types.length;
      const spans = header.bounds[0].map((low, axis) => header.bounds[1][axis] - low);
      const thinFirst = [2, 1, 0].sort((a, b) => spans[a] - spans[b]);
      if (!mesh.types.some(isSolid)) {
        const plane = spans[thinFirst[0]] === 0 && mesh.types.some(isFlat);
        const normals = plane ? [thinFirst[0]] : axesThatShowFaces();
        return { cells, solid: false, normals, thin: plane };
      }
      const layer = thinFirst.find((axis) => isOneLayer(header.bounds, axis));
      const best = layer ?? thinFirst[0];
      const normals = [best, ...[2, 1, 0].filter((axis) => axis !== best)];
      return { cells, solid: true, normals, thin: layer !== undefined };
    },

    rasterise({ basis, level, ...raster }) {
      if (turned.basis !== String(basis)) {
        turned = { ...mesh, basis: String(basis), points: pointsIn(basis) };
        section = null;
      }
      if (!section || section.level !== level) section = new Section(turned, level);
      const { cells, cellsDrawn } = section.rasterise(raster);
      const ids = atNodes ? section.nearestNodes(raster, cells).map(nodeOf) : cells;
      const last = ids.reduce((most, id) => Math.max(most, id), 0);
      const first = ids.reduce((least, id) => (id < 0 ? least : Math.min(least, id)), last);
      const positions = ids.map((id) => (id < 0 ? -1 : id - first));
      return { positions, outlines: cells, first, end: last + 1, cellsDrawn };
    },
  };

  return (method, argument) => methods[method](argument);
}
