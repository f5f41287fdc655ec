// The inputs around the map. They change the choice (see choice.js), and show it.
import { quantitiesOf, statisticsOf } from "./choice.js";
import { QUANTITIES } from "./data/quantities.js";
import { byId, html, offer, offerButtons } from "./dom.js";
import { clamp, counted, exactly } from "./numbers.js";

const STEPS_PER_SECOND = 8;

const numberIn = (input) => (input.value === "" ? null : input.valueAsNumber);

export function connectControls(page) {
  const { study } = page;
  const on = (id, event, changes) =>
    byId(id).addEventListener(event, ({ target }) => page.choose(changes(target)));
  const automaticColours = { low: null, high: null };
  on("field", "change", ({ value }) => ({ field: value, ...automaticColours }));
  on("quantity", "change", ({ value }) => ({
    quantity: value,
    reference: null,
    ...automaticColours,
  }));
  on("threshold", "change", (input) => ({ threshold: numberIn(input) ?? 0 }));
  on("reference", "change", ({ value }) => ({ reference: Number(value) }));
  on("step", "input", (input) => ({ step: input.valueAsNumber }));
  on("axis", "change", ({ value }) => ({ axis: Number(value) }));
  on("depth", "input", (input) => ({ depth: Number(input.valueAsNumber.toFixed(4)) }));
  on("low", "change", (input) => ({ low: numberIn(input) }));
  on("high", "change", (input) => ({ high: numberIn(input) }));
  on("cell", "change", (input) => ({
    cell: numberIn(input) && clamp(Math.round(input.valueAsNumber), 0, study.cells - 1),
  }));
  on("hold", "click", () => ({
    held: page.choice.held === null ? (page.frame?.epoch ?? null) : null,
  }));

  byId("step").max = study.steps - 1;
  byId("gauges").append(...study.gauges.map((value) => html("option", { value }, "gauge")));
  connectPlayer(page);
}

// Playing waits for each frame, so it skips no timestep and never queues requests.
function connectPlayer(page) {
  const { steps } = page.study;
  const advance = (by) => page.choose({ step: (page.choice.step + by + steps) % steps });
  let timer = null;
  let due = 0;
  const tick = () => {
    if (!page.loader.settled || document.hidden || performance.now() < due) return;
    due = performance.now() + 1000 / STEPS_PER_SECOND;
    advance(1);
  };
  const toggle = () => {
    clearInterval(timer);
    timer = timer ? null : setInterval(tick, 10);
    byId("play").textContent = timer ? "Pause" : "Play";
  };
  byId("play").onclick = toggle;
  const keys = { " ": toggle, ArrowLeft: () => advance(-1), ArrowRight: () => advance(1) };
  addEventListener("keydown", (event) => {
    if (!keys[event.key] || event.altKey || event.target.matches("input, select, button")) return;
    event.preventDefault();
    keys[event.key]();
  });
}

export function showControls(page) {
  const { study, surface, choice, frame, history } = page;
  const { needs } = QUANTITIES[choice.quantity];
  const named = (names, label = (name) => name) => names.map((name) => [name, label(name)]);
  offer(byId("field"), named(study.fields.map(({ name }) => name)), choice.field);
  offer(
    byId("quantity"),
    named(quantitiesOf(study), (name) => QUANTITIES[name].label),
    choice.quantity,
  );
  offer(
    byId("axis"),
    named(surface.normals, (axis) => "xyz"[axis]),
    choice.axis,
  );
  offerButtons(byId("statistic"), named(statisticsOf(study)), choice.statistic, (statistic) =>
    page.choose({ statistic }),
  );
  if (frame && choice.reference !== null && document.activeElement !== byId("reference")) {
    const label = (epoch) => `epoch ${epoch}, ${counted(history.runsAt(epoch), "run")}`;
    const epochs = history.offered(frame.epoch, choice.reference);
    offer(byId("reference"), named(epochs, label), choice.reference);
  }

  byId("statistic").hidden = !needs.includes("statistic");
  for (const id of ["threshold", "reference"]) byId(id).parentElement.hidden = !needs.includes(id);
  byId("slice").hidden = surface.normals.length === 0;
  byId("hold").ariaPressed = choice.held !== null;
  for (const id of ["threshold", "step", "depth", "low", "high", "cell"]) {
    const typing = byId(id).type === "number" && byId(id).matches(":focus");
    if (!typing) byId(id).value = choice[id] ?? "";
  }
  if (frame) [byId("low").placeholder, byId("high").placeholder] = frame.scale.range.map(exactly);
}
