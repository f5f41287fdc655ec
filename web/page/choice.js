// What the viewer has chosen to see. It is kept in the address, so a link shows the same view.
import { QUANTITIES } from "./data/quantities.js";

export const statisticsOf = (study) => study.percentiles.map((percentile) => `p${percentile}`);

export const quantitiesOf = (study) =>
  Object.keys(QUANTITIES).filter((name) => study.guaranteed || !QUANTITIES[name].guaranteed);

export function firstChoice(study, surface) {
  const given = new URLSearchParams(location.hash.slice(1));
  const among = (key, options, usual = options[0]) =>
    options.find((option) => String(option) === given.get(key)) ?? usual;
  const number = (key, usual, fits = Number.isFinite) =>
    given.get(key) && fits(Number(given.get(key))) ? Number(given.get(key)) : usual;
  const below = (end) => (value) => Number.isInteger(value) && value >= 0 && value < end;
  const statistics = statisticsOf(study);
  return {
    field: among(
      "field",
      study.fields.map(({ name }) => name),
    ),
    quantity: among("quantity", quantitiesOf(study)),
    statistic: among(
      "statistic",
      statistics,
      statistics.includes("p95") ? "p95" : statistics.at(-1),
    ),
    threshold: number("threshold", 0),
    step: number("step", study.steps >> 1, below(study.steps)),
    cell: number("cell", study.gauges[0] ?? null, below(study.cells)),
    axis: among("axis", surface.normals, surface.normals[0] ?? null), // that the slice lies across
    depth: number("depth", 0.5, (depth) => depth >= 0 && depth <= 1), // of the slice
    low: number("low", null), // the ends of the colour bar; null for automatic
    high: number("high", null),
    reference: null, // the epoch to compare with
    held: null, // the epoch to stay on
  };
}

// Epochs are left out, because they expire.
export function recordInAddress({ reference, held, ...choice }) {
  const entries = Object.entries(choice).filter(([, value]) => value !== null);
  history.replaceState(null, "", `#${new URLSearchParams(entries)}`);
}
