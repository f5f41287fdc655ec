// The chosen cell's percentile bands over time, and its figures at the chosen timestep.
import { byId, fill, note, table } from "../dom.js";
import { axisLabel, figure, middleOf, placeOn, roundRange, timeAxis } from "../numbers.js";
import { Chart } from "./chart.js";

export function showCell({ series, choice, units, runs }, study, surface) {
  fill(byId("cell-place"), series ? surface.describe(choice.cell) : "");
  if (!series || runs === 0) {
    return fill(byId("cell-body"), note("Click the map to see a cell's percentiles over time."));
  }
  const percentiles = series.statistics.map((name, i) => {
    const planes = series.planes.length;
    const [estimate, lower, upper] = series.layers.slice(i * planes, (i + 1) * planes);
    return { name, estimate, lower, upper };
  });
  const time = timeAxis(study);
  fill(
    byId("cell-body"),
    bands(percentiles, time, choice.step, axisLabel(choice.field, units)),
    figures(percentiles, time, choice.step, units),
  );
}

// Percentiles pair up from the outside in. One that is left over is a line.
function bands(percentiles, time, step, label) {
  const ends = time.count > 1 ? [0, time.count - 1] : [-0.5, 0.5];
  const curve = ({ estimate }) =>
    time.count > 1
      ? Array.from(estimate, (value, i) => [middleOf(time, i), value])
      : ends.map((end) => [middleOf(time, end), estimate[0]]);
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

function figures(percentiles, time, step, units) {
  const rows = percentiles
    .toReversed()
    .map(({ name, estimate, lower, upper }) => [
      name,
      figure(estimate[step], 5),
      lower ? `${figure(lower[step], 5)} to ${figure(upper[step], 5)}` : "none",
    ]);
  const when = placeOn(time, middleOf(time, step));
  return table([when, axisLabel("Estimate", units), "Guaranteed interval"], rows);
}
