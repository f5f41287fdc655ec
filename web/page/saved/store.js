// The bytes that src/api/export/saved_page.cpp has put in the page, or that it serves beside it.

const KEPT_VALUES = 50e6;

export async function bytesNamed(name) {
  const packed = document.getElementById(name)?.textContent;
  const response = await fetch(packed ? `data:;base64,${packed}` : name);
  if (!response.ok) throw new Error((await response.json()).error);
  const body = packed
    ? response.body.pipeThrough(new DecompressionStream("deflate"))
    : response.body;
  return new Response(body).arrayBuffer();
}

// The numbers in "first:end:stride", or the one number, each times `pitch`.
function numbersIn(range, pitch = 1) {
  const [first, end = first + 1, stride = 1] = String(range).split(":").map(Number);
  const length = Math.ceil((end - first) / stride);
  return Array.from({ length }, (_, i) => (first + i * stride) * pitch);
}

const kept = new Map(); // steps of maps; the last to be used come last

async function valuesOf(index, step, type) {
  const name = `values/${index}/${step}`;
  const values = kept.get(name) ?? new type(await bytesNamed(name));
  kept.delete(name);
  kept.set(name, values);
  if (kept.size > KEPT_VALUES / values.length + 1) kept.delete(kept.keys().next().value);
  return values;
}

// Answers as data/api.js does, from one saved map and the others that are of the same runs.
export class SavedMaps {
  #study;
  #map;
  #type;
  #shape;

  constructor(study, map, field, place) {
    this.#study = study;
    this.#map = map;
    this.#type = field.precision === "float32" ? Float32Array : Float64Array;
    this.#shape = place.grid_shape.map((count) => count + (place.at === "nodes"));
  }

  // The map itself takes the place of its statistic's first plane. A layer that was not saved is NaN.
  async maps({ statistics, planes = "estimate", compare_with: baseline, ...selection }) {
    const { maps, answers, weighting, facts } = this.#study;
    const { field, split, statistic: own, answer } = this.#map;
    const others = maps.filter(
      (map) => map.field === field && map.split === split && map.of_change === Boolean(baseline),
    );
    const layers = [];
    for (const statistic of statistics.split(",")) {
      for (const [i, plane] of planes.split(",").entries()) {
        const isIt = (map) => map.statistic === statistic && map.plane === plane;
        const map = statistic === own && i === 0 ? this.#map : others.find(isIt);
        layers.push(await this.#select(map, selection));
      }
    }
    const { weights } = answers[answer];
    return {
      ...answers[answer],
      ...((weighting.sets.length > 0 || weighting.withdrawn.length > 0) && {
        withdrawn: weighting.withdrawn,
      }),
      confidence_warning: weights && weighting.confidence_warning,
      warning: Object.fromEntries(facts).warning,
      layers,
      bytes: layers.length * layers[0].byteLength,
    };
  }

  // As [step][cell].
  async #select(map, { box, cells, steps }) {
    let pitch = 1;
    const axes = (box ?? cells).split(",").map((range, axis) => {
      const offsets = numbersIn(range, pitch);
      pitch *= this.#shape[axis];
      return offsets;
    });
    const [xs, ys = [0], zs = [0]] = axes;
    const chosenSteps = numbersIn(steps);
    const chosen = new this.#type(chosenSteps.length * zs.length * ys.length * xs.length);
    if (!map) return chosen.fill(NaN);
    let at = 0;
    for (const step of chosenSteps) {
      const values = await valuesOf(this.#study.maps.indexOf(map), step, this.#type);
      for (const z of zs) for (const y of ys) for (const x of xs) chosen[at++] = values[x + y + z];
    }
    return chosen;
  }
}
