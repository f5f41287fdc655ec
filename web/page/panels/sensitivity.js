// What a sensitivity map must not be read without, and the chosen cell's moments and shares.
import { KIND } from "../data/cell_values.js";
import { hasDryMark } from "../data/fields.js";
import { byId, fill, html, note, table } from "../dom.js";
import { axisLabel, figure, marginOf, percent, percentMargin } from "../numbers.js";

const MOMENTS = { mean: "mean", sd: "deviation", skewness: "skewness", kurtosis: "kurtosis" };

// What to ask about the chosen cell, or null.
export function momentsAt({ name, moments, sensitivity }, { cell, step }) {
  if (!moments || cell === null) return null;
  const shares = sensitivity.map((input) => `sensitivity:${input}`);
  const statistics = [
    ...Object.keys(MOMENTS),
    ...shares,
    ...(shares.length ? ["unexplained"] : []),
  ];
  const planes = "estimate,rank_error";
  return { field: name, cells: cell, steps: step, statistics: statistics.join(), planes };
}

export function momentsTables({ layers }, field) {
  const { sensitivity, units } = field;
  const [estimate, margin] = [0, 1].map((plane) => (i) => layers[2 * i + plane][0]);
  if (hasDryMark(field) && Number.isNaN(estimate(0)))
    return [note("Some runs are dry here, so there is no mean, and no other moment.")];
  const moments = Object.values(MOMENTS).map((name, i) => [
    i < 2 ? axisLabel(name, units) : name,
    figure(estimate(i), 5),
    margin(i) === Infinity ? "none" : marginOf(estimate(i), margin(i)),
  ]);
  const tables = [table(["", "Estimate", "Guaranteed margin"], moments)];
  if (sensitivity.length === 0) return tables;
  const shares = [...sensitivity, "unexplained"].map((name, i) => [
    name,
    percent(estimate(moments.length + i)),
    percentMargin(margin(moments.length + i)),
  ]);
  return [...tables, table(["Input", "Share of variance", "Likely margin"], shares)];
}

// Of the cells on screen that vary.
function median({ layers, kinds }, layer) {
  const sorted = layers[layer]
    .filter((value, i) => kinds[i] === KIND.ordinary && !Number.isNaN(value))
    .sort();
  return sorted[sorted.length >> 1] ?? NaN;
}

export function showSensitivity({ warnings, pictures }, { margin, unexplained }) {
  byId("sensitivity").hidden = !warnings;
  if (!warnings) return;
  const typical = (layer) => median(pictures.at(-1), layer);
  fill(
    byId("sensitivity"),
    note(
      `In a typical cell of this map, ${percent(typical(unexplained))} of the variance is unexplained: it ` +
        "is due to inputs acting together, to others that are not listed, or to sharp steps." +
        (margin === undefined ? "" : ` The share's margin is ${percentMargin(typical(margin))}.`),
    ),
    ...warnings.map((text) => html("p", { class: "warn", role: "alert" }, text)),
  );
}
