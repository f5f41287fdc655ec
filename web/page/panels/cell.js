// The chosen cell's percentile bands over time, and its figures at the chosen timestep.
import { isDry } from "../data/fields.js";
import { byId, fill, note, table } from "../dom.js";
import {
  axisLabel,
  counted,
  describeStep,
  digitsFor,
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

export function showCell({ series, exact, moments, hazard, choice, field, noun, runs }, surface) {
  fill(byId("cell-noun"), exact ? "Gauge" : { cell: "Cell", node: "Node" }[noun]);
  const gauge = field.gauge_names[field.gauges.indexOf(choice.cell)];
  fill(
    byId("cell-place"),
    [gauge, series && surface.describe(choice.cell)].filter(Boolean).join(", "),
  );
  if (!series || runs === 0) {
    return fill(byId("cell-body"), note(`Click the map to see a ${noun}'s percentiles.`));
  }
  const percentiles = series.statistics.map((name, i) => {
    const { planes, layers } = series;
    const named = planes.map((plane, k) => [plane, layers[i * planes.length + k]]);
    return { name, ...Object.fromEntries(named), exact: exact?.[i] };
  });
  fill(
    byId("cell-body"),
    choice.scenario ? note(`The values of ${field.name} itself, in ${choice.scenario}.`) : "",
    ...(hazard ? hazardParts(hazard, field) : []),
    ...(field.steps > 1 ? bands(percentiles, field, choice.step) : []),
    figures(percentiles, field, choice.step),
    field.sampling_error ? trueFigures(percentiles, field, series.uncounted_runs, choice.step) : "",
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

// The stretches of consecutive steps that pass the test, each as a list of its steps.
function stretches(steps, test) {
  const found = [];
  for (let step = 0; step < steps; ++step) {
    if (!test(step)) continue;
    if (found.at(-1)?.at(-1) === step - 1) found.at(-1).push(step);
    else found.push([step]);
  }
  return found;
}

// Percentiles on either side of the median pair up from the outside in. It alone is a bold line.
// A line has a gap where it is dry. A band that is dry on one side goes to the chart's edge.
function bands(percentiles, field, step) {
  const time = timeAxis(field);
  const ends = [0, time.count - 1];
  const isLevel = (value) => Number.isFinite(value) && !isDry(field, value);
  const all = percentiles.flatMap(({ estimate }) => [...estimate]);
  const levels = all.filter(isLevel);
  const anyDry = all.some((value) => isDry(field, value));
  if (levels.length === 0) return anyDry ? [note("Every percentile is dry at every step.")] : [];
  const range = roundRange(
    ...[Math.min, Math.max].map((one) => levels.reduce((a, b) => one(a, b))),
  );
  const curve = ({ estimate }, steps, edge) =>
    steps.map((i) => [middleOf(time, i), isLevel(estimate[i]) ? estimate[i] : edge]);
  const drawn = (...lines) =>
    stretches(time.count, (i) => lines.some(({ estimate }) => isLevel(estimate[i])));
  const chart = new Chart(
    180,
    { ...time, range: ends.map((i) => middleOf(time, i)), label: axisLabel(time.name, time.units) },
    { range, label: axisLabel(field.name, field.units) },
  );
  const onSide = (side) => percentiles.filter(({ name }) => Math.sign(name.slice(1) - 50) === side);
  const [lows, highs] = [onSide(-1), onSide(1).reverse()];
  const pairs = Math.min(lows.length, highs.length);
  for (let i = 0; i < pairs; ++i) {
    for (const steps of drawn(lows[i], highs[i])) {
      const [bottom, top] = [curve(lows[i], steps, range[0]), curve(highs[i], steps, range[1])];
      chart.path([...bottom, ...top.reverse()], "band");
    }
    if (i < 2) chart.key(`${lows[i].name}–${highs[i].name}`, "band", i + 1);
  }
  for (const [lines, style] of [
    [[...lows.slice(pairs), ...highs.slice(pairs).reverse()], "line thin"],
    [onSide(0), "line"],
  ]) {
    for (const line of lines)
      for (const steps of drawn(line)) chart.path(curve(line, steps), style);
    if (lines.length) chart.key(lines.map(({ name }) => name).join(", "), style);
  }
  chart.cursor(middleOf(time, step));
  const gaps =
    "Where a percentile is dry, its line has a gap, or its band goes to the chart's edge.";
  return [chart.element, anyDry ? note(gaps) : ""];
}

// Writes the figures of one step, all with as many digits as its percentiles need.
function writerAt(percentiles, field, step) {
  const levels = percentiles
    .map(({ estimate }) => estimate[step])
    .filter((value) => Number.isFinite(value) && !isDry(field, value));
  const digits = digitsFor(field, Math.min(...levels), Math.max(...levels));
  const written = (value, round = figure) => (isDry(field, value) ? "dry" : round(value, digits));
  // `open` is what to write for an end that has no limit.
  const interval = (low, high, open) => {
    if (isDry(field, low) && isDry(field, high)) return "dry";
    if (low === Infinity) return "never";
    const end = (value, round) =>
      Math.abs(value) === Infinity && !isDry(field, value) ? open : written(value, round);
    return `${end(low, lowerBound)} to ${end(high, upperBound)}`;
  };
  return { written, interval };
}

function trueFigures(percentiles, field, uncounted, step) {
  const { interval } = writerAt(percentiles, field, step);
  const rows = percentiles
    .toReversed()
    .map(({ name, confidence_lower: lower, confidence_upper: upper }) => [
      name,
      interval(lower[step], upper[step], "no limit"),
    ]);
  const allowance = uncounted ? `, allowing for ${counted(uncounted, "uncounted run")}` : "";
  return table(["True", `95% confidence interval${allowance}`], rows);
}

function figures(percentiles, field, step) {
  const { written, interval } = writerAt(percentiles, field, step);
  const rows = percentiles
    .toReversed()
    .map(({ name, estimate, lower, upper, exact }) => [
      name,
      ...(exact ? [written(exact[step])] : []),
      written(estimate[step]),
      lower ? interval(lower[step], upper[step], field.never ? "never" : "no limit") : "none",
    ]);
  const values = percentiles[0].exact ? ["Exact", "Estimate"] : ["Estimate"];
  values[0] = axisLabel(values[0], field.units);
  return table([describeStep(field, step), ...values, "Guaranteed interval"], rows);
}
