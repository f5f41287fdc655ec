// The chosen cell's percentile bands over time, and its figures at the chosen timestep.
import { byId, fill, note, table } from "../dom.js";
import {
  axisLabel,
  counted,
  describeStep,
  figure,
  middleOf,
  roundRange,
  timeAxis,
} from "../numbers.js";
import { Chart } from "./chart.js";
import { momentsTables } from "./sensitivity.js";

export function showCell({ series, exact, moments, choice, field, noun, units, runs }, surface) {
  fill(byId("cell-noun"), exact ? "Gauge" : { cell: "Cell", node: "Node" }[noun]);
  fill(byId("cell-place"), series ? surface.describe(choice.cell) : "");
  if (!series || runs === 0) {
    return fill(byId("cell-body"), note(`Click the map to see a ${noun}'s percentiles.`));
  }
  const percentiles = series.statistics.map((name, i) => {
    const { planes, layers } = series;
    const named = planes.map((plane, k) => [plane, layers[i * planes.length + k]]);
    return { name, ...Object.fromEntries(named), exact: exact?.[i] };
  });
  const label = axisLabel(field.name, units);
  fill(
    byId("cell-body"),
    field.steps > 1 ? bands(percentiles, timeAxis(field), choice.step, label) : "",
    figures(percentiles, field, choice.step),
    field.sampling_error ? trueFigures(percentiles, series.uncounted_runs, choice.step) : "",
    ...(moments ? momentsTables(moments, field) : []),
  );
}

// Percentiles pair up from the outside in. One that is left over is a line.
function bands(percentiles, time, step, label) {
  const ends = [0, time.count - 1];
  const curve = ({ estimate }) => Array.from(estimate, (value, i) => [middleOf(time, i), value]);
  const least = percentiles[0].estimate.reduce((a, b) => Math.min(a, b));
  const greatest = percentiles.at(-1).estimate.reduce((a, b) => Math.max(a, b));
  const chart = new Chart(
    180,
    { ...time, range: ends.map((i) => middleOf(time, i)), label: axisLabel(time.name, time.units) },
    { range: roundRange(least, greatest), label },
  );
  for (let i = 0; 2 * i < percentiles.length; ++i) {
    const [low, high] = [percentiles[i], percentiles.at(-1 - i)];
    if (low === high) {
      chart.path(curve(low), "line");
      chart.key(low.name, "line");
    } else {
      chart.path([...curve(low), ...curve(high).reverse()], "band");
      if (i < 2) chart.key(`${low.name}–${high.name}`, "band", i + 1);
    }
  }
  chart.cursor(middleOf(time, step));
  return chart.element;
}

const interval = (low, high) =>
  low === Infinity ? "never" : `${figure(low, 5)} to ${figure(high, 5)}`;

function trueFigures(percentiles, uncounted, step) {
  const end = (value) => (Number.isFinite(value) ? figure(value, 5) : "no limit");
  const rows = percentiles
    .toReversed()
    .map(({ name, confidence_lower: lower, confidence_upper: upper }) => [
      name,
      lower[step] === Infinity ? "never" : `${end(lower[step])} to ${end(upper[step])}`,
    ]);
  const allowance = uncounted ? `, allowing for ${counted(uncounted, "uncounted run")}` : "";
  return table(["True", `95% confidence interval${allowance}`], rows);
}

function figures(percentiles, field, step) {
  const rows = percentiles
    .toReversed()
    .map(({ name, estimate, lower, upper, exact }) => [
      name,
      ...(exact ? [figure(exact[step], 5)] : []),
      figure(estimate[step], 5),
      lower ? interval(lower[step], upper[step]) : "none",
    ]);
  const values = percentiles[0].exact ? ["Exact", "Estimate"] : ["Estimate"];
  values[0] = axisLabel(values[0], field.units);
  return table([describeStep(field, step), ...values, "Guaranteed interval"], rows);
}
