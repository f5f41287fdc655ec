// A slice in any plane through a grid of three axes. It fetches the box around what is in view,
// and of a box that is too large only every few cells.
import { count } from "../numbers.js";
import { basisOf, planeAround, sliceThrough } from "./basis.js";
import { rasterPatch, rememberingLastFew } from "./raster.js";

const MOST_CELLS = 2e6;
const MOST_ROWS = 2e5; // that the servers take

// Returns the surface's plane(choice), for choices that are turned and tilted.
export function obliquePlanes(axes) {
  const box = [0, 1].map((end) =>
    axes.map((axis) => axis.origin + end * axis.count * axis.spacing),
  );
  const patchOf = rememberingLastFew((request) => cut(axes, request));
  return (choice) => {
    const basis = basisOf(choice);
    const { level, caption } = sliceThrough(box, choice, axes[0].units);
    return {
      ...planeAround(box, basis, choice, axes[0].units),
      caption,
      patches: async ({ extent, pixels }) => [await patchOf({ basis, level }, extent, pixels)],
      locate: ({ cell }, patch) => patch.middleOf(cell),
    };
  };
}

// Along each axis, the index of the cell under each pixel; which may be outside the grid.
function indicesUnderPixels(axes, { basis, level, extent, width, height }) {
  const [[left, right], [bottom, top]] = extent;
  return axes.map(({ origin, spacing }, i) => {
    const indices = new Int32Array(width * height);
    const perColumn = (basis[0][i] * (right - left)) / width;
    for (let row = 0; row < height; ++row) {
      const up = bottom + ((row + 0.5) * (top - bottom)) / height;
      const start = basis[0][i] * left + basis[1][i] * up + basis[2][i] * level - origin;
      for (let column = 0; column < width; ++column)
        indices[row * width + column] = Math.floor((start + (column + 0.5) * perColumn) / spacing);
    }
    return indices;
  });
}

function cut(axes, request) {
  const indices = indicesUnderPixels(axes, request);
  const positions = new Int32Array(indices[0].length);
  axes.forEach((axis, i) =>
    indices[i].forEach((index, at) => (index < 0 || index >= axis.count) && (positions[at] = -1)),
  );
  const ranges = indices.map((along) => {
    const inside = along.filter((_, at) => positions[at] >= 0);
    const [first, last] = [Math.min, Math.max].map((pick) =>
      inside.reduce((a, b) => pick(a, b), inside[0] ?? 0),
    );
    return { first, end: last + 1 };
  });
  let stride = 0;
  let lengths;
  do {
    ++stride;
    lengths = ranges.map(({ first, end }) => Math.ceil((end - first) / stride));
  } while (
    lengths[0] * lengths[1] * lengths[2] > MOST_CELLS ||
    lengths[1] * lengths[2] > MOST_ROWS
  );

  const pitches = [1, lengths[0], lengths[0] * lengths[1]];
  const idPitches = [1, axes[0].count, axes[0].count * axes[1].count];
  const part = (index, i) => Math.floor((index - ranges[i].first) / stride) * pitches[i];
  for (let at = 0; at < positions.length; ++at) {
    if (positions[at] < 0) continue;
    positions[at] = part(indices[0][at], 0) + part(indices[1][at], 1) + part(indices[2][at], 2);
  }
  const sum = (term) => term(0) + term(1) + term(2);
  const indexAt = (at, i) => ranges[i].first + (Math.floor(at / pitches[i]) % lengths[i]) * stride;
  return rasterPatch(request, positions, {
    sampling: stride > 1 ? `1 cell in ${count(stride ** 3)} drawn` : "",
    select: (step) => ({
      box: ranges.map(({ first, end }) => `${first}:${end}:${stride}`).join(),
      steps: step,
    }),
    identify: (at) => ({ cell: sum((i) => indexAt(at, i) * idPitches[i]) }),
    positionOf: (cell) =>
      sum((i) => {
        const index = Math.floor(cell / idPitches[i]) % axes[i].count;
        return index >= ranges[i].first && index < ranges[i].end ? part(index, i) : -Infinity;
      }),
  });
}
