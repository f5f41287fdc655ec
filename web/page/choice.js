// What the viewer has chosen to see. It is kept in the address, so a link shows the same view.
import { fieldNamed, isDepth } from "./data/fields.js";
import { QUANTITIES } from "./data/quantities.js";
import { readNumber } from "./numbers.js";

export const statisticsOf = (study) => study.percentiles.map((percentile) => `p${percentile}`);

const hasOption = (field, option) =>
  ({
    kept: field.keep_values,
    moments: field.moments,
    sensitivity: field.sensitivity.length > 0,
    rates: field.periods.length > 0,
    paired: field.compare_with !== null,
    // Where the runs differ by less than an error in units, their ranks are unknown and harmless.
    ranks: !field.absolute_error,
    pairedRates: field.compare_with !== null && field.periods.length > 0,
  })[option] ?? true;

export const quantitiesOf = (field) =>
  Object.entries(QUANTITIES)
    .filter(([, { guaranteed }]) => field.guaranteed || !guaranteed)
    .filter(([, { option }]) => hasOption(field, option))
    .map(([name]) => name);

// What has to change when the viewer turns from one field to another.
export function choiceOfField(field, from, surfaces, { step, quantity, input }) {
  const changes = { field: field.name, low: null, high: null, cutoff: null };
  if (!quantitiesOf(field).includes(quantity)) changes.quantity = "percentile";
  if (!field.sensitivity.includes(input)) changes.input = field.sensitivity[0] ?? null;
  if (field.units !== from.units) changes.threshold = 0;
  changes.step = field.steps === from.steps ? step : field.steps >> 1;
  return field.place === from.place ? changes : { ...changes, ...firstView(field, surfaces) };
}

function firstView(field, surfaces) {
  const { normals, hollow } = surfaces.get(field.place);
  return { cell: field.gauges[0] ?? null, axis: normals[0] ?? null, tilt: hollow ? 35 : 0 };
}

export function firstField(fields) {
  const plain = fields.find(({ place, derived }) => place === "mesh" && !derived);
  // A total has no map to show.
  const withRates = fields.filter(({ periods, cells }) => periods.length > 0 && cells > 1);
  const highs = withRates.filter((one) => !one.low_is_worse);
  return highs.find(isDepth) ?? highs[0] ?? withRates[0] ?? plain ?? fields[0];
}

// `surfaces` has one for the name of each place.
export function firstChoice(study, surfaces) {
  const given = new URLSearchParams(location.hash.slice(1));
  const among = (key, options, usual = options[0]) =>
    options.find((option) => String(option) === given.get(key)) ?? usual;
  const number = (key, usual, fits = Number.isFinite) =>
    fits(readNumber(given.get(key) ?? "")) ? readNumber(given.get(key)) : usual;
  const below = (end) => (value) => Number.isInteger(value) && value >= 0 && value < end;
  const statistics = statisticsOf(study);
  const within = (low, high) => (value) => value >= low && value <= high;
  const { sets, return_periods: periods } = study.weighting;
  const field = fieldNamed(study, given.get("field")) ?? firstField(study.fields);
  const view = firstView(field, surfaces);
  const held = number("held", null, below(Infinity));
  return {
    field: field.name,
    quantity: among("quantity", quantitiesOf(field)),
    input: among("input", field.sensitivity) ?? null,
    scenario: among("scenario", study.scenarios) ?? null,
    weights: among("weights", sets) ?? null,
    period: among("period", periods, periods.includes(100) ? 100 : periods[0]) ?? null,
    statistic: among(
      "statistic",
      statistics,
      statistics.includes("p95") ? "p95" : statistics.at(-1),
    ),
    threshold: number("threshold", 0),
    step: number("step", field.steps >> 1, below(field.steps)),
    cell: number("cell", view.cell, below(field.cells)),
    axis: among("axis", surfaces.get(field.place).normals, view.axis), // see surfaces/basis.js
    turn: number("turn", 30, within(-180, 180)),
    tilt: number("tilt", view.tilt, within(-90, 90)),
    depth: number("depth", 0.5, within(0, 1)), // of the slice
    exaggeration: number("exaggeration", 1, within(1e-6, 1e6)),
    lines: among("lines", [true, false]),
    cutoff: number("cutoff", null, within(0, Infinity)), // up to which a cell is dry; null for the field's usual one
    low: number("low", null), // the ends of the colour bar; null for automatic
    high: number("high", null),
    bar: given.get("bar")?.split("_").map(Number) ?? null, // the sender's automatic ends: see data/colour_range.js
    // Where the camera begins: see map/camera.js.
    view: { zoom: number("zoom", 1), across: number("across", 0), up: number("up", 0) },
    reference: number("reference", null, below(Infinity)), // the epoch to compare with
    held, // the epoch to stay on
    // The digest of the weights at the time of holding, since an epoch is read with the present ones.
    heldWeights: held === null ? null : (given.get("heldWeights") ?? study.weighting.digest),
  };
}

export function recordInAddress({ view, ...choice }) {
  const entries = Object.entries({ ...choice, ...(view.zoom > 1 && view) });
  const hash = `#${new URLSearchParams(entries.filter(([, value]) => value !== null))}`;
  if (hash !== location.hash) history.replaceState(null, "", hash);
}
