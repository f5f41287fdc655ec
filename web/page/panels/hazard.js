// The chosen cell's hazard curve, and its return levels.
import { worstOf } from "../data/weights.js";
import { note, table } from "../dom.js";
import { axisLabel, digitsFor, figure, lowerBound, roundRange, upperBound } from "../numbers.js";
import { Chart } from "./chart.js";

// The selection for the table, or null if the field has no rates.
export function levelsAt(field, { cell, step }) {
  if (field.periods.length === 0) return null;
  const statistics = field.periods.map((period) => `level:${period}`).join();
  const planes = `estimate,${worstOf(field).plane}${field.sampling_error ? ",confidence_lower,confidence_upper" : ""}`;
  return { field: field.name, cells: cell, steps: step, statistics, planes };
}

export function hazardParts({ curve, levels }, field) {
  const warning = levels.confidence_warning;
  return [chartOf(curve, field), tableOf(levels, field), warning ? note(warning) : ""];
}

// A level holds from the return period at which it is reached, to that of the next above it.
function chartOf({ levels, rates, missing_rate: missing }, field) {
  const points = levels
    .map((level, i) => [rates[i], level])
    .filter(([, y]) => y !== "never" && y !== field.dry_mark);
  if (points.length === 0) return "";
  const shortest = 1 / (points.at(-1)[0] + missing);
  const longest = Math.max(2 * field.periods.at(-1), 10 * shortest);
  const steps = (more) => {
    const shown = points.filter(([rate]) => (rate + more) * longest > 1);
    const periods = [Math.min(longest, 1 / more), ...shown.map(([rate]) => 1 / (rate + more))];
    return shown.flatMap(([, y], i) => [periods[i], periods[i + 1]].map((x) => [x, y]));
  };
  const [counted, most] = [steps(0), steps(missing)];
  const heights = [most[0][1], most.at(-1)[1]].sort((a, b) => a - b);
  const chart = new Chart(
    180,
    { range: [shortest, longest], log: true, label: "return period (years)" },
    { range: roundRange(...heights), label: axisLabel(field.name, field.units) },
  );
  if (missing > 0) {
    chart.path(most, "line second");
    chart.key(`${worstOf(field).name}, with the missing runs`, "line second");
  }
  chart.path(counted, "line");
  chart.element.id = "hazard-curve";
  return chart.element;
}

function tableOf({ planes, layers }, field) {
  const isOpen = (value) => value === -Infinity || (value === Infinity && !field.never);
  const numbers = layers
    .map(([value]) => value)
    .filter((one) => Number.isFinite(one) && one !== field.dry_mark);
  const digits = digitsFor(field, Math.min(...numbers), Math.max(...numbers));
  const written = (value, round) => (value === field.dry_mark ? "dry" : round(value, digits));
  const limit = (value, plane) =>
    isOpen(value) ? "no limit" : written(value, plane.endsWith("lower") ? lowerBound : upperBound);
  const rows = field.periods.map((period, i) => {
    const [level, most, ...ends] = planes.map((_, k) => layers[i * planes.length + k][0]);
    const interval =
      ends.length > 0 ? [ends.map((end, k) => limit(end, planes[k + 2])).join(" to ")] : [];
    return [figure(period, 15), written(level, figure), limit(most, planes[1]), ...interval];
  });
  const headings = [
    "Years",
    axisLabel("Level", field.units),
    `At ${worstOf(field).name}`,
    "Approximate 95%",
  ];
  return table(headings.slice(0, rows[0].length), rows);
}
