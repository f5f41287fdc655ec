// An unstructured mesh as a surface (see surface.js). A worker holds the mesh, and finds the cell
// under each pixel; from then on a timestep costs one lookup for each pixel.
import { placeOn } from "../numbers.js";

const OUTLINE_FROM_PIXELS = 50; // in an average cell
const BACKDROP_CELLS = 1e6; // more are too many to fetch only in case the viewer zooms out
const NUDGE = 1e-6; // keeps a slice inside the mesh, and off the faces at round positions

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
export async function unstructuredSurface({ bounds: [lows, highs], units }, buffer) {
  const call = startWorker();
  const { cells, drawable, solid, thinnest, layered } = await call("open", buffer, [buffer]);
  if (!drawable) return null;
  const axes = [..."xyz"].map((name) => ({ name, units }));
  const sliced = solid && !layered;
  const rasters = new Map(); // the last few, newest last

  async function patchOf(slice, extent, pixels) {
    const [width, height] = pixels.map(Math.ceil);
    const request = { ...slice, extent, width, height };
    const key = JSON.stringify(request);
    const patch = rasters.get(key) ?? rasterPatch(request, await call("rasterise", request));
    rasters.delete(key);
    rasters.set(key, patch);
    if (rasters.size > 4) rasters.delete(rasters.keys().next().value);
    return patch;
  }

  function plane({ axis, depth }) {
    const normal = sliced ? axis : thinnest;
    const share = NUDGE + (sliced ? depth : 0.5) * (1 - 3 * NUDGE);
    const slice = { normal, level: lows[normal] + share * (highs[normal] - lows[normal]) };
    const inPlane = (triple) => triple.filter((_, i) => i !== normal);
    const bounds = inPlane(lows.map((low, i) => [low, highs[i]]));
    const shownLevel = lows[normal] + depth * (highs[normal] - lows[normal]);
    return {
      axes: inPlane(axes),
      bounds,
      toScale: true,
      caption: sliced ? placeOn(axes[normal], shownLevel) : "",
      async patches({ extent, pixels, zoomed }) {
        const inView = await patchOf(slice, extent, pixels);
        return zoomed && cells <= BACKDROP_CELLS
          ? [await patchOf(slice, bounds, pixels), inView]
          : [inView];
      },
      locate: ({ cell }, patch) => patch.middleOf(cell),
    };
  }

  const others = [2, 1, 0].filter((axis) => axis !== thinnest);
  return { normals: sliced ? [thinnest, ...others] : [], plane, describe: () => "" };
}

function rasterPatch({ extent, width, height }, { positions, first, end, cellsDrawn }) {
  let found = {};
  return {
    extent,
    width,
    height,
    positions,
    outlined: positions.length / cellsDrawn > OUTLINE_FROM_PIXELS,
    select: (step) => ({ cells: `${first}:${end}`, steps: step }),
    identify: (at) => ({ cell: first + at }),
    middleOf(cell) {
      if (found.cell !== cell) found = { cell, shares: findMiddle(positions, width, cell - first) };
      return found.shares?.map((share, i) => extent[i][0] + share * (extent[i][1] - extent[i][0]));
    },
  };
}

// The mean place of the pixels that hold `position`, as shares of the raster's width and height.
function findMiddle(positions, width, position) {
  let [pixels, columns, rows] = [0, 0, 0];
  for (let at = -1; position >= 0 && (at = positions.indexOf(position, at + 1)) >= 0; ++pixels) {
    columns += (at % width) + 0.5;
    rows += Math.floor(at / width) + 0.5;
  }
  return pixels ? [columns / pixels / width, (rows / pixels) * (width / positions.length)] : null;
}
