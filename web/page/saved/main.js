// The page of an .html export, and of `quorra view FILE`. It has the live page's frames, of the
// maps that were saved.
import { firstField } from "../choice.js";
import { fieldNamed } from "../data/fields.js";
import { FrameLoader } from "../data/frame_loader.js";
import { Frames } from "../data/frames.js";
import { withWeights } from "../data/weights.js";
import { byId, fill, html, offer, table } from "../dom.js";
import { MapView } from "../map/map_view.js";
import { counted, readNumber } from "../numbers.js";
import { ANY } from "../surfaces/basis.js";
import { meshCutter } from "../surfaces/mesh_cutter.js";
import { openSurface } from "../surfaces/surface.js";
import { choiceOf, quantityOf } from "./quantity.js";
import { bytesNamed, SavedMaps } from "./store.js";

class SavedPage {
  #study;
  #maps; // those that are offered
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
    held: null,
    view: { zoom: 1, across: 0, up: 0 },
  };
  #shown; // the chosen map, with all that follows from it

  async start() {
    const study = withWeights(
      JSON.parse(new TextDecoder().decode(await bytesNamed("description"))),
    );
    this.#study = study;
    this.#maps = study.maps.filter((map) => map.offered);
    showFacts(study);
    for (const [i, place] of study.places.entries()) {
      const mesh = place.mesh && (await bytesNamed(`mesh/${i}`));
      this.#surfaces.set(place.name, await openSurface(place, mesh, meshCutter));
    }
    this.#view = new MapView(study, { onMoved: () => this.#loader.refresh(), onPicked() {} });
    this.#connectControls();
    this.#followAddress();
    addEventListener("hashchange", () => this.#followAddress());
    this.#loader.run(
      () => this.#load(),
      () => false,
    );
  }

  #followAddress() {
    const linked = this.#maps.find(({ name }) => `#${name}` === location.hash);
    this.#chooseMap((linked ?? firstMap(this.#study, this.#maps)).name);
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
    const { answers, places, runs_by_scenario: runs } = this.#study;
    const map = this.#maps.find((one) => one.name === name);
    const field = fieldNamed(this.#study, map.field);
    const place = places.find((one) => one.name === field.place);
    const surface = this.#surfaces.get(place.name);
    const last = this.#shown?.field;
    const frames = new Frames(new SavedMaps(this.#study, map, field, place), this.#study, {
      manifests: { of: (_, scenario) => runs[Math.max(scenario, 0)] },
      isSaved: true,
    });
    this.#shown = { map, field, place, surface, frames, quantity: quantityOf(map) };
    const step = last?.steps === field.steps ? this.#choice.step : field.steps >> 1;
    const normals = surface.normals.filter((normal) => normal !== ANY);
    const axis = last?.place === field.place ? this.#choice.axis : (normals[0] ?? null);
    offer(
      byId("chosen"),
      this.#maps.map((one) => [one.name, one.name]),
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
    byId("low").parentElement.hidden = "names" in this.#shown.quantity;
    history.replaceState(null, "", `#${name}`);
    this.#choose({ ...choiceOf(map, answers[map.answer]), step, axis, low: null, high: null });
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

  async #frameOf(choice, { field, place, surface, frames, quantity }) {
    const { epoch, facts } = this.#study;
    const plane = surface.plane(choice, field);
    const view = this.#view.viewOf(plane, choice);
    const newest = { epoch, committed: 1, runs: { failed: 0 } }; // the warning tells of failures
    const frame = await frames.load(choice, quantity, plane, view, newest);
    for (const picture of frame.pictures) picture.patch = withStudysIds(picture.patch, place);
    const { where } = Object.fromEntries(facts);
    const caveat = [frame.caveat, where && `where ${where}`].filter(Boolean).join("; ");
    return { ...frame, caveat };
  }
}

// That which the live page would begin with, or else the most like it.
function firstMap(study, maps) {
  const drawn = study.fields.filter(({ cells }) => cells > 1);
  const field = firstField(drawn.length > 0 ? drawn : study.fields);
  const plain = maps.filter((map) => map.plane === "estimate" && !map.of_change);
  const own = plain.filter((map) => map.field === field.name);
  const liked = [/^level:100$/, /^level:/, /^p95$/, /./].flatMap((pattern) =>
    own.filter(({ statistic }) => pattern.test(statistic)),
  );
  return liked[0] ?? maps.find((map) => map.field === field.name);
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
