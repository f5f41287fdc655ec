// The inputs around the map. They change the choice (see choice.js), and show it.
import { choiceOfField, quantitiesOf, statisticsOf } from "./choice.js";
import { fieldNamed, usualCutoff, zeroName } from "./data/fields.js";
import { QUANTITIES } from "./data/quantities.js";
import { byId, fill, html, offer, offerButtons } from "./dom.js";
import { counted, exactly, readNumber } from "./numbers.js";
import { ANY } from "./surfaces/basis.js";

const STEPS_PER_SECOND = 8;
// The inputs that show the part of the choice with the same name.
const NUMBERS = "threshold step depth turn tilt exaggeration low high cutoff cell".split(" ");

// These inputs take text, since a browser's own for numbers drops the comma of "1,5".
function connectNumbers(page) {
  const any = { fits: Number.isFinite, wanted: "a number, such as 1.5 or 1500" };
  const beyond = (word, side, end) =>
    end === null
      ? any
      : { fits: (x) => any.fits(x) && side * (x - end) > 0, wanted: `a number ${word} ${end}` };
  const rules = () => ({
    threshold: { ...any, empty: 0 },
    low: beyond("below", -1, page.choice.high),
    high: beyond("above", 1, page.choice.low),
    cutoff: { fits: (x) => x >= 0, wanted: "a number from 0 up, such as 0.01 or 1500" },
    exaggeration: { fits: (x) => x >= 1e-6 && x <= 1e6, wanted: "1e-6 to 1e6", empty: 1 },
    cell: {
      fits: (x, text) => /^\d+$/.test(text) && x < page.field.cells,
      wanted: `an id from 0 to ${page.field.cells - 1}`,
    },
  });
  for (const id of Object.keys(rules())) {
    byId(id).addEventListener("change", ({ target }) => {
      const { fits, wanted, empty = null } = rules()[id];
      const text = target.value.trim();
      const gauge = id === "cell" ? page.field.gauge_names.indexOf(text) : -1;
      const number = readNumber(text);
      if (gauge >= 0 && !fits(number, text)) return page.choose({ cell: page.field.gauges[gauge] });
      if (text === "" || fits(number, text)) return page.choose({ [id]: text ? number : empty });
      target.value = page.choice[id] ?? "";
      fill(byId("mistyped"), `"${text}" was not taken. Give ${wanted}.`);
    });
  }
}

export function connectControls(page) {
  const { study } = page;
  const on = (id, event, changes) =>
    byId(id).addEventListener(event, ({ target }) => page.choose(changes(target)));
  on("field", "change", ({ value }) =>
    choiceOfField(fieldNamed(study, value), page.field, page.surfaces, page.choice),
  );
  on("quantity", "change", ({ value }) => ({
    quantity: value,
    reference: null,
    low: null,
    high: null,
  }));
  on("input", "change", ({ value }) => ({ input: value }));
  on("scenario", "change", ({ value }) => ({ scenario: value }));
  on("weights", "change", ({ value }) => ({ weights: value }));
  on("period", "change", ({ value }) => ({ period: Number(value) }));
  on("reference", "change", ({ value }) => ({ reference: Number(value) }));
  for (const id of ["step", "turn", "tilt"])
    on(id, "input", (input) => ({ [id]: input.valueAsNumber }));
  on("axis", "change", ({ value }) => ({ axis: Number(value) }));
  on("depth", "input", (input) => ({ depth: Number(input.valueAsNumber.toFixed(4)) }));
  on("lines", "change", ({ checked }) => ({ lines: checked }));
  on("hold", "click", () =>
    page.choice.held === null && page.frame
      ? { held: page.frame.epoch, heldWeights: study.weighting.digest }
      : { held: null, heldWeights: null },
  );
  connectNumbers(page);
  connectPlayer(page);
}

// Playing waits for each frame, so it skips no timestep and never queues requests.
function connectPlayer(page) {
  const advance = (by) => {
    const { steps } = page.field;
    if (steps > 1) page.choose({ step: (page.choice.step + by + steps) % steps });
  };
  let timer = null;
  let due = 0;
  const tick = () => {
    if (page.field.steps === 1) return toggle(); // its button is hidden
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
    const needItself =
      event.key === " " ? "input:not([type=range]), select, button, summary" : "input, select";
    if (!keys[event.key] || event.altKey || event.target.matches(needItself)) return;
    event.preventDefault();
    keys[event.key]();
  });
  // Only what was reached by the keyboard keeps the keys.
  addEventListener("click", ({ detail }) => {
    const pressed = document.activeElement;
    if (detail > 0 && pressed.matches("button, summary, [type=checkbox]")) pressed.blur();
  });
  let pointedAt = null;
  addEventListener("pointerdown", ({ target }) => (pointedAt = target.closest("select")));
  addEventListener("change", ({ target }) => {
    if (target === pointedAt) target.blur();
    pointedAt = null;
  });
}

export function showControls(page) {
  const { study, field, surface, choice, frame, history } = page;
  const { needs } = QUANTITIES[choice.quantity];
  const named = (names, label = (name) => name) => names.map((name) => [name, label(name)]);
  offer(byId("field"), named(study.fields.map(({ name }) => name)), choice.field);
  offer(
    byId("quantity"),
    named(quantitiesOf(field), (name) => QUANTITIES[name].label),
    choice.quantity,
  );
  offer(
    byId("axis"),
    named(
      surface.normals,
      (axis) => "xyz"[axis] ?? (surface.hollow ? "any direction" : "any plane"),
    ),
    choice.axis,
  );
  offer(byId("input"), named(field.sensitivity), choice.input);
  offer(byId("scenario"), named(study.scenarios), choice.scenario);
  offer(byId("weights"), named(field.sets), choice.weights);
  offer(
    byId("period"),
    named(field.periods, (years) => `${years} years`),
    choice.period,
  );
  offerButtons(byId("statistic"), named(statisticsOf(study)), choice.statistic, (statistic) =>
    page.choose({ statistic }),
  );
  if (frame && choice.reference !== null && document.activeElement !== byId("reference")) {
    const whose = study.scenarios.length > 1 ? " in all scenarios" : "";
    const all = frame.leftOut.size > 0 ? " counted" : "";
    const label = (epoch) =>
      `epoch ${epoch}, ${counted(history.runsAt(epoch), "run")}${all}${whose}`;
    const epochs = history.offered(frame.epoch, choice.reference);
    offer(byId("reference"), named(epochs, label), choice.reference);
  }

  byId("statistic").hidden = !needs.includes("statistic");
  byId("scenario").parentElement.hidden = study.scenarios.length < 2;
  byId("weights").parentElement.hidden = field.sets.length < 2;
  for (const id of ["input", "period", "threshold", "reference"])
    byId(id).parentElement.hidden = !needs.includes(id);
  for (const id of ["play", "step"]) byId(id).hidden = field.steps === 1;
  byId("step").max = field.steps - 1;
  byId("slice").hidden = surface.normals.length === 0;
  byId("depth").hidden = surface.hollow === true;
  for (const id of ["turn", "tilt"]) byId(id).parentElement.hidden = choice.axis !== ANY;
  byId("exaggeration").parentElement.hidden = !frame?.plane.toScale;
  byId("low").parentElement.hidden = "names" in QUANTITIES[choice.quantity];
  byId("lines").parentElement.hidden = !surface.outlined;
  byId("lines").checked = choice.lines;
  fill(byId("axis-label"), surface.hollow ? "View along" : "Slice across");
  fill(byId("cutoff-label"), { dry: "Dry up to", zero: "Zero up to" }[zeroName(field)]);
  fill(
    byId("gauges"),
    ...field.gauges.map((value, i) => html("option", { value }, field.gauge_names[i] ?? "gauge")),
  );
  byId("cutoff").placeholder = Number.isNaN(usualCutoff(field))
    ? "none"
    : exactly(usualCutoff(field));
  byId("hold").ariaPressed = choice.held !== null;
  for (const id of NUMBERS) {
    const typing = byId(id).type === "text" && byId(id).matches(":focus");
    if (!typing) byId(id).value = choice[id] ?? "";
  }
  if (frame) [byId("low").placeholder, byId("high").placeholder] = frame.scale.range.map(exactly);
}
