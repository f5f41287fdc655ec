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

// One map, which answers a patch's select() as /v1/maps would.
export class SavedMap {
  #steps = new Map(); // the last to be used come last
  #index;
  #type;
  #shape;
  #most;

  constructor(index, field, place) {
    this.#index = index;
    this.#type = field.precision === "float32" ? Float32Array : Float64Array;
    this.#shape = place.grid_shape.map((count) => count + (place.at === "nodes"));
    this.#most = KEPT_VALUES / field.cells + 1;
  }

  async at(step) {
    const values =
      this.#steps.get(step) ?? new this.#type(await bytesNamed(`values/${this.#index}/${step}`));
    this.#steps.delete(step);
    this.#steps.set(step, values);
    if (this.#steps.size > this.#most) this.#steps.delete(this.#steps.keys().next().value);
    return values;
  }

  // As [step][cell].
  async select({ box, cells, steps }) {
    let pitch = 1;
    const axes = (box ?? cells).split(",").map((range, axis) => {
      const offsets = numbersIn(range, pitch);
      pitch *= this.#shape[axis];
      return offsets;
    });
    const [xs, ys = [0], zs = [0]] = axes;
    const chosenSteps = numbersIn(steps);
    const chosen = new this.#type(chosenSteps.length * zs.length * ys.length * xs.length);
    let at = 0;
    for (const step of chosenSteps) {
      const values = await this.at(step);
      for (const z of zs) for (const y of ys) for (const x of xs) chosen[at++] = values[x + y + z];
    }
    return chosen;
  }
}
