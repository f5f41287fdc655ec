// What the map can show. For a choice (see choice.js), each quantity gives:
//   ask       the statistics and planes that it needs
//   value     a cell's value, from those layers and then, if it `compares`, the earlier epoch's
//   apart     optionally, whether a cell is left out when the colour bar's range is chosen
//   title, palette; and legend and units, which are by default the field's
//   range     the ends of its colour bar, given the least and the greatest of its values
import { counted, figure, roundRange, withUnits } from "../numbers.js";

const DEPTH_LIKE = /depth|^(h|water|alpha.water)$/i;
const DRY_BELOW = 1e-6; // solvers leave traces of water everywhere

export function statisticName(statistic) {
  const named = { min: "minimum", max: "maximum", p50: "median" }[statistic];
  const suffix = /(?<![1.])[123]$/.test(statistic) && ["st", "nd", "rd"][statistic.at(-1) - 1];
  return named ?? `${statistic.slice(1)}${suffix || "th"} percentile`;
}

// What to call the cells where the field is zero, which are drawn apart from the colour bar.
export const zeroName = (field) => (DEPTH_LIKE.test(field) ? "dry" : "zero");

const fromZero = (_, high) => roundRange(0, high);

// The percentile is known to float32's seven digits, but its rank is not (docs/reference/accuracy.md).
const atResolution = (i, [bound]) => bound[i] === 2 ** -126;

export const QUANTITIES = {
  percentile: {
    label: "Percentile",
    needs: ["statistic"],
    ask: ({ statistic }) => ({ statistics: statistic }),
    value: (i, [estimate]) => estimate[i],
    title: ({ field, statistic }) => `${field}, ${statisticName(statistic)}`,
    palette: ({ field }) => (DEPTH_LIKE.test(field) ? "water" : "viridis"),
    range: roundRange,
  },
  spread: {
    label: "Spread (p95 − p5)",
    legend: "spread",
    needs: [],
    ask: () => ({ statistics: "p5,p95" }),
    value: (i, [p5, p95]) => p95[i] - p5[i],
    title: ({ field }) => `${field}, spread between the 5th and 95th percentiles`,
    palette: () => "ember",
    range: fromZero,
  },
  exceedance: {
    label: "Chance of exceeding",
    legend: "chance",
    needs: ["threshold"],
    ask: ({ threshold }) => ({ statistics: `exceed:${threshold},max` }),
    value: (i, [chance]) => 100 * chance[i],
    title: ({ field, threshold }, units) =>
      `${field}, chance of exceeding ${withUnits(figure(threshold, 8), units)}`,
    units: "%",
    palette: () => "ember",
    range: () => [0, 100],
  },
  error: {
    label: "Guaranteed error",
    legend: "error bound",
    needs: ["statistic"],
    guaranteed: true,
    ask: ({ statistic }) => ({ statistics: statistic, planes: "estimate,lower,upper" }),
    value: (i, [estimate, lower, upper]) =>
      Math.max(upper[i] - estimate[i], estimate[i] - lower[i]),
    title: ({ field, statistic }) =>
      `${field}, guaranteed bound on the error of the ${statisticName(statistic)}`,
    palette: () => "ember",
    range: fromZero,
  },
  rankError: {
    label: "Guaranteed rank error",
    legend: "error bound",
    needs: ["statistic"],
    guaranteed: true,
    ask: ({ statistic }) => ({ statistics: statistic, planes: "rank_error,estimate,lower,upper" }),
    value: (i, [bound]) => (atResolution(i, [bound]) ? 0 : 100 * bound[i]),
    apart: atResolution,
    title: ({ field, statistic }) =>
      `${field}, guaranteed bound on the rank error of the ${statisticName(statistic)}`,
    units: "percentile points",
    palette: () => "ember",
    range: fromZero,
  },
  change: {
    label: "Change",
    legend: "change",
    needs: ["statistic", "reference"],
    compares: true,
    ask: ({ statistic }) => ({ statistics: statistic }),
    value: (i, [now, then]) => now[i] - then[i],
    title: ({ field, statistic }, _, earlier) =>
      `${field}, change in the ${statisticName(statistic)} ` +
      `since epoch ${earlier.epoch} (${counted(earlier.runs, "run")})`,
    palette: () => "balance",
    range(low, high) {
      const [, reach] = fromZero(0, Math.max(-low, high));
      return [-reach, reach];
    },
  },
};

// Each cell's value, whether every layer is zero there, and whether it is counted apart.
export function evaluate(quantity, field, layers, runs) {
  const negligible = DEPTH_LIKE.test(field) ? DRY_BELOW : 0;
  const values = new layers[0].constructor(layers[0].length);
  const zero = new Uint8Array(values.length).fill(1);
  for (let i = 0; i < values.length; ++i) values[i] = quantity.value(i, layers);
  for (const layer of layers) {
    for (let i = 0; i < values.length; ++i) if (!(Math.abs(layer[i]) <= negligible)) zero[i] = 0;
  }
  const apart = new Uint8Array(values.length);
  if (quantity.apart) apart.forEach((_, i) => (apart[i] = quantity.apart(i, layers, runs)));
  return { values, zero, apart };
}
