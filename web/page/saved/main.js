// The page of an .html export, and of `quorra view FILE`. It draws as the live page does.
import { evaluate } from "../data/cell_values.js";
import { fieldNamed, nounOf, usualCutoff } from "../data/fields.js";
import { FrameLoader } from "../data/frame_loader.js";
import { nameCommonestRuns } from "../data/run_names.js";
import { extremes, limited, pick } from "../data/scales.js";
import { byId, fill, html, offer, table } from "../dom.js";
import { MapView } from "../map/map_view.js";
import { paint } from "../map/paint.js";
import { counted, readNumber } from "../numbers.js";
import { ANY } from "../surfaces/basis.js";
import { meshCutter } from "../surfaces/mesh_cutter.js";
import { openSurface } from "../surfaces/surface.js";
import { quantityOf } from "./quantity.js";
import { bytesNamed, SavedMap } from "./store.js";

const STEPS_FOR_RANGE = 6;
const CELLS_FOR_RANGE = 200_000;

class SavedPage {
  #study;
  #surfaces = new Map(); // by the names of the places
  #loader = new FrameLoader();
  #view;
  #choice = {
    turn: 30,
    tilt: 0,
    depth: 0.5,
    exaggeration: 1,
    lines: true,
    cutoff: null,
    cell: null,
    view: { zoom: 1, across: 0, up: 0 },
  };
  #shown; // the chosen map, with all that follows from it

  async start() {
    const study = JSON.parse(new TextDecoder().decode(await bytesNamed("description")));
    this.#study = study;
    showFacts(study);
    for (const [i, place] of study.places.entries()) {
      const mesh = place.mesh && (await bytesNamed(`mesh/${i}`));
      this.#surfaces.set(place.name, await openSurface(place, mesh, meshCutter));
    }
    this.#view = new MapView(study, { onMoved: () => this.#loader.refresh(), onPicked() {} });
    this.#connectControls();
    const hasMap = ({ field }) => fieldNamed(study, field).cells > 1;
    const named = (ending) => study.maps.find((map) => hasMap(map) && map.name.endsWith(ending));
    const linked = study.maps.find(({ name }) => `#${name}` === location.hash);
    this.#chooseMap((linked ?? named("_p95") ?? named("") ?? study.maps[0]).name);
    this.#loader.run(
      () => this.#load(),
      () => false,
    );
  }

  #connectControls() {
    for (const id of ["step", "depth"])
      byId(id).oninput = ({ target }) => this.#choose({ [id]: target.valueAsNumber });
    byId("chosen").onchange = ({ target }) => this.#chooseMap(target.value);
    byId("axis").onchange = ({ target }) => this.#choose({ axis: Number(target.value) });
    for (const id of ["low", "high"]) {
      byId(id).onchange = ({ target: { value } }) => {
        const number = value.trim() ? readNumber(value) : null;
        if (Number.isNaN(number)) byId("mistyped").textContent = `"${value}" is not one number.`;
        else this.#choose({ [id]: number });
      };
    }
  }

  #chooseMap(name) {
    const { maps, places } = this.#study;
    const index = maps.findIndex((map) => map.name === name);
    const map = maps[index];
    const field = { ...fieldNamed(this.#study, map.field), sets: [] };
    const place = places.find((one) => one.name === field.place);
    const surface = this.#surfaces.get(place.name);
    const last = this.#shown?.field;
    const values = new SavedMap(index, field, place);
    this.#shown = { map, field, place, surface, values, quantity: quantityOf(map, field) };
    const step = last?.steps === field.steps ? this.#choice.step : field.steps >> 1;
    const normals = surface.normals.filter((normal) => normal !== ANY);
    const axis = last?.place === field.place ? this.#choice.axis : (normals[0] ?? null);
    offer(
      byId("chosen"),
      maps.map((one) => [one.name, one.name]),
      name,
    );
    offer(
      byId("axis"),
      normals.map((normal) => [normal, "xyz"[normal]]),
      axis,
    );
    Object.assign(byId("step"), { max: field.steps - 1, value: step, hidden: field.steps === 1 });
    byId("slice").hidden = normals.length === 0;
    byId("low").value = byId("high").value = "";
    byId("low").parentElement.hidden = this.#shown.quantity.palette === "names";
    history.replaceState(null, "", `#${name}`);
    const quantity = name.slice(field.name.length + 1);
    this.#choose({
      field: field.name,
      quantity,
      scenario: map.scenario,
      step,
      axis,
      low: null,
      high: null,
    });
  }

  #choose(changes) {
    this.#choice = { ...this.#choice, ...changes };
    byId("mistyped").textContent = "";
    byId("map").ariaBusy = true;
    this.#loader.refresh();
  }

  async #load() {
    const [choice, shown] = [this.#choice, this.#shown];
    try {
      this.#view.show(await this.#frameOf(choice, shown));
      byId("map").ariaBusy = choice !== this.#choice;
    } catch (error) {
      byId("mistyped").textContent = `${shown.map.name} cannot be shown: ${error.message}`;
    }
  }

  async #frameOf(choice, shown) {
    const { map, field, place, surface, values, quantity } = shown;
    const read = (layer) => evaluate(quantity, [layer], { field, cutoff: usualCutoff(field) });
    const plane = surface.plane(choice, field);
    const patches = await plane.patches(this.#view.viewOf(plane, choice));
    const readings = [];
    for (const { select, positions } of patches) {
      const layer = await values.select(select(choice.step));
      readings.push(read(positions ? pick(layer, positions) : layer));
    }
    shown.range ??= quantity.range(...(await rangeOf(values, field, read)));
    const scale = {
      range: limited(shown.range, choice),
      names: quantity.ofRuns ? nameCommonestRuns(readings) : quantity.names,
      name: quantity.legend ?? field.name,
      palette: quantity.palette,
      units: map.units,
      infinity: quantity.infinity,
      kinds: {},
    };
    const where = this.#study.facts.find(([name]) => name === "where")?.[1];
    const caveats = [map.weights && `weighted by ${map.weights}`, where && `where ${where}`];
    return {
      choice,
      field,
      quantity,
      plane,
      scale,
      pictures: patches.map((patch, i) =>
        paint(withStudysIds(patch, place), readings[i], scale, true),
      ),
      noun: nounOf(field, this.#study),
      title: `${map.name}: ${map.meaning}`,
      caveat: caveats.filter(Boolean).join("; "),
      epoch: this.#study.epoch,
      runs: map.runs,
      leftOut: new Set(),
    };
  }
}

// From a few steps, so that the colours mean the same at each.
async function rangeOf(values, { steps, cells }, read) {
  const ends = [];
  const stride = Math.ceil(cells / CELLS_FOR_RANGE) | 1;
  for (let step = steps - 1; step >= 0; step -= Math.ceil(steps / STEPS_FOR_RANGE)) {
    const sample = await values.select({ cells: `0:${cells}:${stride}`, steps: step });
    ends.push(...extremes(read(sample).values));
  }
  return extremes(Float64Array.from(ends));
}

function withStudysIds(patch, { window: part }) {
  if (!part) return patch;
  const { first, size, columns } = part;
  const idOf = (cell) =>
    (first[1] + Math.floor(cell / size[0])) * columns + first[0] + (cell % size[0]);
  const identify = (at) => ({ ...patch.identify(at), cell: idOf(patch.identify(at).cell) });
  return { ...patch, identify };
}

function showFacts({ name, epoch, facts }) {
  const { warning, runs } = Object.fromEntries(facts);
  document.title = `${name} · Quorra`;
  byId("name").textContent = name;
  byId("size").textContent = `${counted(Number(runs), "run")}, saved at epoch ${epoch}`;
  Object.assign(byId("warning"), { textContent: warning ?? "", hidden: !warning });
  const row = ([fact, text]) => [
    fact.replaceAll("_", " "),
    html("div", { class: "scrolls" }, text),
  ];
  fill(byId("facts"), table([], facts.map(row)));
}

new SavedPage().start().catch((error) => {
  byId("mistyped").textContent = `This page is damaged: ${error.message}`;
});
