// Surfaces whose cells lie in rows (see surface.js). The servers pick one cell for each pixel, so
// the page never holds more of a large grid than it can show.
import { clamp, count, indexAt, middleOf, placeOn, timeAxis } from "../numbers.js";
import { ANY } from "./basis.js";
import { obliquePlanes } from "./oblique.js";

const BLOCK = 32; // patches end at multiples of this, so that a small pan needs no new one

const boundsOf = ({ origin, spacing, count }) => [origin, origin + count * spacing];
const rangeText = ({ first, end, stride }) => `${first}:${end}:${stride}`;

// The cells along `axis` to show between `low` and `high`: the middle one of every `stride`.
function sampleAxis(axis, [low, high], pixels) {
  const [from, to] = [indexAt(axis, low), indexAt(axis, high) + 1];
  const stride = Math.max(Math.round((high - low) / axis.spacing / pixels), 1);
  const block = BLOCK * stride;
  const start = Math.floor(from / block) * block;
  const end = Math.min(Math.ceil(to / block) * block, axis.count);
  const length = Math.ceil((end - start) / stride);
  const first = Math.min(start + (stride >> 1), end - 1 - (length - 1) * stride);
  const extent = [start, start + length * stride].map((i) => axis.origin + i * axis.spacing);
  return { first, end, stride, length, extent };
}

// `select(ranges, step)` and `identify(indices)` take a pair, one for each of `axes`.
function latticePlane(axes, { select, identify, ...plane }) {
  const bounds = axes.map(boundsOf);
  const patchOf = (extent, pixels) => {
    const ranges = axes.map((axis, i) => sampleAxis(axis, extent[i], pixels[i]));
    const [across, up] = ranges;
    const every = across.stride * up.stride;
    const indices = (at) => [at % across.length, Math.floor(at / across.length)];
    return {
      extent: ranges.map((range) => range.extent),
      width: across.length,
      height: up.length,
      sampling: every > 1 ? `1 cell in ${count(every)} drawn` : "",
      select: (step) => select(ranges.map(rangeText), step),
      identify: (at) => identify(indices(at).map((n, i) => ranges[i].first + n * ranges[i].stride)),
    };
  };
  const patches = ({ extent, pixels, zoomed }) => {
    const whole = patchOf(bounds, pixels);
    return zoomed && whole.sampling ? [whole, patchOf(extent, pixels)] : [whole];
  };
  return { axes, bounds, patches, ...plane };
}

// A grid of two or three axes.
export function gridSurface(axes) {
  const pitches = axes.map((_, i) => axes.slice(0, i).reduce((n, axis) => n * axis.count, 1));
  const indicesOf = (cell) => axes.map((axis, i) => Math.floor(cell / pitches[i]) % axis.count);
  const flat = axes.length === 2 ? 2 : axes.findIndex((axis) => axis.count === 1);
  const obliquePlane = flat < 0 && obliquePlanes(axes);

  function plane(choice) {
    const { axis, depth } = choice;
    if (obliquePlane && axis === ANY) return obliquePlane(choice);
    const normal = flat < 0 ? axis : flat;
    const layers = axes[normal]?.count ?? 1;
    const layer = clamp(Math.floor(depth * layers), 0, layers - 1);
    const inPlane = (triple) => triple.filter((_, i) => i !== normal);
    const inSpace = (pair) => pair.toSpliced(normal, 0, layer).slice(0, axes.length);
    return latticePlane(inPlane(axes), {
      toScale: true,
      caption: flat < 0 ? placeOn(axes[normal], middleOf(axes[normal], layer)) : "",
      select: (ranges, step) => ({ box: inSpace(ranges).join(), steps: step }),
      identify: (pair) => ({ cell: inSpace(pair).reduce((id, n, i) => id + n * pitches[i], 0) }),
      locate({ cell }) {
        const indices = indicesOf(cell);
        if ((indices[normal] ?? 0) !== layer) return null;
        return inPlane(indices.map((index, i) => middleOf(axes[i], index)));
      },
    });
  }

  const describe = (cell) =>
    indicesOf(cell)
      .map((index, i) => placeOn(axes[i], middleOf(axes[i], index)))
      .join(", ");
  return { normals: flat < 0 ? [2, 1, 0, ANY] : [], plane, describe };
}

// Cells along one axis, with time up the other: for a 1-D grid, or a study without geometry.
export function sheetSurface(along) {
  function plane(_, field) {
    const time = timeAxis(field.time?.times ? { steps: field.steps } : field); // rows are even
    return latticePlane([along, time], {
      showsTime: true,
      caption: field.steps > 1 ? "all timesteps" : "",
      select: ([cells, steps]) => ({ cells, steps }),
      identify: ([cell, step]) => ({ cell, step }),
      locate: ({ cell, step }) => [middleOf(along, cell), middleOf(time, step)],
    });
  }
  const describe = (cell) => (along.whole ? "" : placeOn(along, middleOf(along, cell)));
  return { normals: [], plane, describe };
}
