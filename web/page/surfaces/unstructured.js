// An unstructured mesh as a surface (see surface.js). A worker holds the mesh, and finds the cell
// under each pixel; from then on a timestep costs one lookup for each pixel.
import { ANY, basisOf, describeAngles, planeAround, sliceThrough } from "./basis.js";
import { rasterPatch, rememberingLastFew } from "./raster.js";

const OUTLINE_FROM_PIXELS = 50; // in an average cell
const BACKDROP_CELLS = 1e6; // more are too many to fetch only in case the viewer zooms out

// Calls a method of section_worker.js, one call at a time.
function startWorker() {
  const worker = new Worker(new URL("section_worker.js", import.meta.url), { type: "module" });
  return (method, argument, transfer = []) =>
    new Promise((resolve, reject) => {
      worker.onmessage = ({ data }) => resolve(data);
      worker.onerror = ({ message }) => reject(new Error(`the mesh cannot be drawn: ${message}`));
      worker.postMessage({ method, argument }, transfer);
    });
}

// Null if the mesh has only points and lines. Takes `buffer` away from the caller.
export async function unstructuredSurface({ bounds: box, units }, buffer, start = startWorker) {
  const call = start();
  const { cells, solid, normals, thin } = await call("open", buffer, [buffer]);
  if (normals.length === 0) return null;

  const patchOf = rememberingLastFew(async (request) => {
    const { positions, outlines, first, end, cellsDrawn } = await call("rasterise", request);
    return rasterPatch(request, positions, {
      outlines: positions.length / cellsDrawn > OUTLINE_FROM_PIXELS ? outlines : null,
      select: (step) => ({ cells: `${first}:${end}`, steps: step }),
      identify: (at) => ({ cell: first + at }),
      positionOf: (cell) => cell - first,
    });
  });

  function plane(wanted) {
    const choice = thin ? { axis: normals[0], depth: 0.5 } : wanted;
    const { basis, level, caption, stretched } = solid
      ? { basis: basisOf(choice), ...sliceThrough(box, choice, units) }
      : viewOfFaces(choice);
    const around = planeAround(box, basis, choice, units);
    return {
      ...around,
      stretched,
      caption: thin ? "" : caption,
      async patches({ extent, pixels, zoomed }) {
        const inView = await patchOf({ basis, level }, extent, pixels);
        return zoomed && cells <= BACKDROP_CELLS
          ? [await patchOf({ basis, level }, around.bounds, pixels), inView]
          : [inView];
      },
      locate: ({ cell }, patch) => patch.middleOf(cell),
    };
  }

  return {
    normals: thin ? [] : [...normals, ANY],
    hollow: !solid,
    outlined: true,
    plane,
    describe: () => "",
  };
}

// Flat cells are not cut, but seen from where basis[2] points.
function viewOfFaces(choice) {
  const basis = basisOf(choice);
  if (choice.axis === 1) basis[2] = [0, -1, 0]; // or it would be seen in a mirror
  if (choice.axis !== ANY) return { basis, caption: `seen along ${"xyz"[choice.axis]}` };
  return {
    basis: basis.map(([x, y, z]) => [x, y, z * choice.exaggeration]),
    caption: describeAngles(choice),
    stretched: true,
  };
}
