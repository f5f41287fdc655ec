// The chosen cell's percentile bands over time, and its figures at the chosen timestep.
import { byId, fill, note, table } from "../dom.js";
import {
  axisLabel,
  counted,
  describeStep,
  figure,
  lowerBound,
  middleOf,
  roundRange,
  timeAxis,
  upperBound,
} from "../numbers.js";
import { Chart } from "./chart.js";
import { hazardParts } from "./hazard.js";
import { momentsTables } from "./sensitivity.js";

export function showCell(
  { series, exact, moments, hazard, choice, field, noun, units, runs },
  surface,
) {
  fill(byId("cell-noun"), exact ? "Gauge" : { cell: "Cell", node: "Node" }[noun]);
  const gauge = field.gauge_names[field.gauges.indexOf(choice.cell)];
  fill(byId("cell-place"), gauge ? `${gauge}, ` : "", series ? surface.describe(choice.cell) : "");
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
    choice.scenario ? note(`The values of ${field.name} itself, in ${choice.scenario}.`) : "",
    ...(hazard ? hazardParts(hazard, field) : []),
    field.steps > 1 ? bands(percentiles, timeAxis(field), choice.step, label) : "",
    figures(percentiles, field, choice.step),
    field.sampling_error ? trueFigures(percentiles, series.uncounted_runs, choice.step) : "",
    series.confidence_warning && !hazard ? note(series.confidence_warning) : "",
    ...(moments ? momentsTables(moments, field) : []),
  );
}

// For when a frame does not come, and the controls have moved on from the one that is shown.
export function forgetOtherCell(shown, chosen) {
  if (["field", "scenario", "weights", "cell"].every((key) => shown[key] === chosen[key])) return;
  fill(byId("cell-place"));
  fill(byId("cell-body"), note("Its figures have not come."));
  byId("cell-save").hidden = true;
}

// Percentiles on either side of the median pair up from the outside in. It alone is a bold line.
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
  const onSide = (side) => percentiles.filter(({ name }) => Math.sign(name.slice(1) - 50) === side);
  const [lows, highs] = [onSide(-1), onSide(1).reverse()];
  const pairs = Math.min(lows.length, highs.length);
  for (let i = 0; i < pairs; ++i) {
    chart.path([...curve(lows[i]), ...curve(highs[i]).reverse()], "band");
    if (i < 2) chart.key(`${lows[i].name}–${highs[i].name}`, "band", i + 1);
  }
  for (const [lines, style] of [
    [[...lows.slice(pairs), ...highs.slice(pairs).reverse()], "line thin"],
    [onSide(0), "line"],
  ]) {
    for (const line of lines) chart.path(curve(line), style);
    if (lines.length) chart.key(lines.map(({ name }) => name).join(", "), style);
  }
  chart.cursor(middleOf(time, step));
  return chart.element;
}

const interval = (low, high) =>
  low === Infinity ? "never" : `${lowerBound(low, 5)} to ${upperBound(high, 5)}`;

function trueFigures(percentiles, uncounted, step) {
  const end = (bound, value) => (Number.isFinite(value) ? bound(value, 5) : "no limit");
  const rows = percentiles
    .toReversed()
    .map(({ name, confidence_lower: lower, confidence_upper: upper }) => [
      name,
      lower[step] === Infinity
        ? "never"
        : `${end(lowerBound, lower[step])} to ${end(upperBound, upper[step])}`,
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
