// Holds an unstructured mesh, and cuts it away from the page's own thread (see unstructured.js).
import { unframe } from "../data/api.js";
import { isFlat, isSolid } from "./cell_shapes.js";
import { Section } from "./section.js";

let mesh;
let section;

const methods = {
  // A mesh is `layered` if it is one cell thick, as OpenFOAM's are for 2-D flow.
  open(buffer) {
    const { header, array } = unframe(buffer);
    mesh = Object.fromEntries(
      Object.entries(header.arrays).map(([name, one]) => [name, array(one)]),
    );
    const [lows, highs] = header.bounds;
    const spans = lows.map((low, axis) => highs[axis] - low);
    const onEitherSide = (axis) => {
      for (let at = axis; at < mesh.points.length; at += 3) {
        const inset = Math.min(mesh.points[at] - lows[axis], highs[axis] - mesh.points[at]);
        if (inset > 1e-6 * spans[axis]) return false;
      }
      return true;
    };
    const thinFirst = [2, 1, 0].sort((a, b) => spans[a] - spans[b]);
    const layer = thinFirst.find(onEitherSide);
    const solid = mesh.types.some(isSolid);
    const drawable = solid || mesh.types.some(isFlat);
    return {
      cells: mesh.types.length,
      drawable,
      solid,
      thinnest: layer ?? thinFirst[0],
      layered: layer !== undefined,
    };
  },

  rasterise({ normal, level, ...raster }) {
    if (section?.normal !== normal || section.level !== level) {
      section = new Section(mesh, normal, level);
    }
    return section.rasterise(raster);
  },
};

onmessage = ({ data: { method, argument } }) => postMessage(methods[method](argument));
