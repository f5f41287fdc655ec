// What the map can show. For a choice (see choice.js), each quantity gives:
//   ask       the statistics and planes that it needs
//   askAlso   optionally, others, which have other planes
//   value     a cell's value, from those layers and then, if it `compares`, the earlier epoch's
//   isBound   whether that is an upper bound, and so must not be rounded down
//   caveat    optionally, what the caption must say, given the layers on screen and their answer
//   apart     optionally, whether a cell is left out when the colour bar's range is chosen
//   infinity  what an infinite value means in a field, unless it is "never"
//   minusInfinity  optionally, what that value means
//   unitless  how many of its first layers are not in the field's units
//   option    optionally, what the field must have in the study file
//   remark    optionally, what to say beside a cell's value
//   margin, unexplained  for sensitivity: which layers those are
//   names     optionally, what its values stand for, in place of a colour bar
//   title, palette; and legend and units, which are by default the field's
//   range     the ends of its colour bar, given the least and the greatest of its values
import { SHADES } from "../map/palettes.js";
import {
  counted,
  figure,
  lowerBound,
  marginOf,
  percent,
  percentMargin,
  roundRange,
  upperBound,
  withUnits,
} from "../numbers.js";
import { isDepth } from "./fields.js";
import { runsIn, worstOf } from "./weights.js";

export function statisticName(statistic) {
  const named = { min: "minimum", max: "maximum", p50: "median" }[statistic];
  const suffix = /(?<![1.])[123]$/.test(statistic) && ["st", "nd", "rd"][statistic.at(-1) - 1];
  return named ?? `${statistic.slice(1)}${suffix || "th"} percentile`;
}

// The number that marks dry ground is no distance from a level.
const difference = (a, b, mark) => ((a === mark) === (b === mark) ? a - b : NaN);

const fromZero = (_, high) => roundRange(0, high);

// The percentile is known to float32's seven digits, but its rank is not (docs/reference/accuracy.md).
const atResolution = (i, [bound]) => bound[i] === 2 ** -126;

function aboutZero(low, high) {
  const [, reach] = fromZero(0, Math.max(-low, high));
  return [-reach, reach];
}

function chanceCaveat([chance, lower, upper]) {
  let worst = 0;
  for (let i = 0; i < chance.length; ++i)
    worst = Math.max(worst, upper[i] - chance[i] || 0, chance[i] - lower[i] || 0);
  return worst > 0 ? `estimates, each within ${upperBound(100 * worst, 2)} points` : "";
}

const moment = (statistic, name) => ({
  label: name[0].toUpperCase() + name.slice(1),
  legend: name,
  option: "moments",
  needs: [],
  ask: () => ({ statistics: `${statistic},min,max`, planes: "estimate,rank_error" }),
  unitless: 2,
  value: (i, [estimate]) => estimate[i],
  remark: (i, [estimate, margin]) =>
    margin[i] < Infinity ? `margin ${marginOf(estimate[i], margin[i])}` : "",
  title: ({ field }) => `${field}, ${name}`,
});

const SHARE = {
  legend: "share of variance",
  option: "sensitivity",
  value: (i, [share]) => 100 * share[i],
  units: "%",
  palette: () => "ember",
  range: () => [0, 100],
};

const level = (planeOf, meaningOf) => ({
  option: "rates",
  needs: ["period"],
  ask: ({ period }, field) => ({ statistics: `level:${period}`, planes: planeOf(field) }),
  value: (i, [value]) => value[i],
  caveat: ([values]) => (values.every(Number.isNaN) ? "the runs' rates add up to too little" : ""),
  title: ({ period }, _units, _earlier, field) =>
    `${field.name}, ${meaningOf(field)}1-in-${period}-year level`,
  palette: (field) => (isDepth(field) ? "water" : "viridis"),
  range: roundRange,
});

// Of each run's change from the baseline's run of the same draw.
const paired = (statisticOf, nameOf) => ({
  legend: "change",
  ask: (choice, field) => ({ statistics: statisticOf(choice), compare_with: field.compare_with }),
  askAlso: { statistics: "min,max", compare_with: undefined },
  value: (i, [change]) => change[i],
  title: (choice, _units, _earlier, field) =>
    `${field.name}, ${nameOf(choice)} of its change from ${field.compare_with}`,
  palette: () => "balance",
  range: aboutZero,
});

export const QUANTITIES = {
  level: {
    ...level(
      () => "estimate",
      () => "",
    ),
    label: "Return level",
  },
  levelUpper: {
    ...level(
      (field) => worstOf(field).plane,
      (field) => `the ${worstOf(field).name} that missing runs could make the `,
    ),
    label: "Return level, at worst",
    isBound: true,
    infinity: (field) => (field.never ? "never" : "no limit"),
    minusInfinity: "no limit",
  },
  rate: {
    label: "Annual rate of exceeding",
    legend: "rate",
    option: "rates",
    needs: ["threshold"],
    ask: ({ threshold }) => ({ statistics: `rate:${threshold},min,max` }),
    unitless: 1,
    value: (i, [rate]) => rate[i],
    remark: (i, [rate]) => (rate[i] > 0 ? `once in ${figure(1 / rate[i], 3)} years` : ""),
    title: ({ threshold }, units, _earlier, field) =>
      `${field.name}, annual rate of ${field.low_is_worse ? "being at most" : "exceeding"} ${withUnits(figure(threshold, 15), units)}`,
    units: "a year",
    palette: () => "ember",
    range: fromZero,
  },
  percentile: {
    label: "Percentile",
    needs: ["statistic"],
    ask: ({ statistic }) => ({ statistics: statistic }),
    value: (i, [estimate]) => estimate[i],
    title: ({ field, statistic }) => `${field}, ${statisticName(statistic)}`,
    palette: (field) => (isDepth(field) ? "water" : "viridis"),
    range: roundRange,
  },
  paired: {
    ...paired(
      ({ statistic }) => statistic,
      ({ statistic }) => statisticName(statistic),
    ),
    label: "Change from the baseline",
    option: "paired",
    needs: ["statistic"],
  },
  pairedLevel: {
    ...paired(
      ({ period }) => `level:${period}`,
      ({ period }) => `1-in-${period}-year level`,
    ),
    label: "Return level of that change",
    option: "pairedRates",
    needs: ["period"],
  },
  spread: {
    label: "Spread (p95 − p5)",
    legend: "spread",
    needs: [],
    ask: () => ({ statistics: "p5,p95" }),
    value: (i, [p5, p95], mark) => difference(p95[i], p5[i], mark),
    title: ({ field }) => `${field}, spread between the 5th and 95th percentiles`,
    palette: () => "ember",
    range: fromZero,
  },
  exceedance: {
    label: "Chance of exceeding",
    legend: "chance",
    needs: ["threshold"],
    ask: ({ threshold }) => ({ statistics: `exceed:${threshold}`, planes: "estimate,lower,upper" }),
    askAlso: { statistics: "min,max", planes: "estimate" },
    unitless: 3,
    value: (i, [chance]) => 100 * chance[i],
    remark: (i, [, lower, upper]) =>
      `guaranteed ${lowerBound(100 * lower[i], 3)} to ${upperBound(100 * upper[i], 3)} %`,
    caveat: chanceCaveat,
    title: ({ threshold }, units, _earlier, field) =>
      `${field.name}, ${field.periods.length > 0 ? "chance in one event" : "chance"} of exceeding ${withUnits(figure(threshold, 15), units)}`,
    units: "%",
    palette: () => "ember",
    range: () => [0, 100],
  },
  error: {
    label: "Guaranteed error",
    legend: "error bound",
    isBound: true,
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
    isBound: true,
    needs: ["statistic"],
    guaranteed: true,
    ask: ({ statistic }) => ({ statistics: statistic, planes: "rank_error,estimate,lower,upper" }),
    value: (i, [bound]) => (atResolution(i, [bound]) ? 0 : 100 * bound[i]),
    unitless: 1,
    apart: atResolution,
    title: ({ field, statistic }) =>
      `${field}, guaranteed bound on the rank error of the ${statisticName(statistic)}`,
    units: "percentile points",
    palette: () => "ember",
    range: fromZero,
  },
  samplingError: {
    label: "Sampling error (95%)",
    legend: "error",
    isBound: true,
    needs: ["statistic"],
    ask: ({ statistic }) => ({
      statistics: statistic,
      planes: "estimate,confidence_lower,confidence_upper",
    }),
    value: (i, [estimate, lower, upper]) =>
      Math.max(upper[i] - estimate[i], estimate[i] - lower[i]),
    infinity: () => "no limit",
    caveat: (_, answer) => (answer.confidence_warning ? "approximate" : ""),
    title: ({ field, statistic }) =>
      `${field}, how far the true ${statisticName(statistic)} may be, with 95% confidence`,
    palette: () => "ember",
    range: fromZero,
  },
  change: {
    label: "Change",
    legend: "change",
    needs: ["statistic", "reference"],
    compares: true,
    ask: ({ statistic }) => ({ statistics: statistic }),
    value: (i, [now, then], mark) => difference(now[i], then[i], mark),
    minusInfinity: "comes now, and did not then",
    title: ({ field, statistic }, _, earlier) =>
      `${field}, change in the ${statisticName(statistic)} ` +
      `since epoch ${earlier.epoch} (${counted(runsIn(earlier), "run")})`,
    palette: () => "balance",
    range: aboutZero,
  },
  mean: {
    ...moment("mean", "mean"),
    palette: (field) => (isDepth(field) ? "water" : "viridis"),
    range: roundRange,
  },
  sd: { ...moment("sd", "standard deviation"), palette: () => "ember", range: fromZero },
  skewness: {
    ...moment("skewness", "skewness"),
    units: "1",
    palette: () => "balance",
    range: aboutZero,
  },
  kurtosis: {
    ...moment("kurtosis", "kurtosis"),
    units: "1",
    palette: () => "ember",
    range: fromZero,
  },
  sensitivity: {
    ...SHARE,
    label: "Sensitivity",
    needs: ["input"],
    ask: ({ input }) => ({
      statistics: `sensitivity:${input},unexplained,min,max`,
      planes: "estimate,rank_error",
    }),
    unitless: 4,
    margin: 1,
    unexplained: 2,
    remark: (i, [, margin, unexplained]) =>
      `margin ${percentMargin(margin[i])}; unexplained ${percent(unexplained[i])}`,
    title: ({ field, input }) => `${field}, share of its variance that is due to ${input} alone`,
  },
  mainInput: {
    label: "Input that matters most",
    option: "sensitivity",
    needs: [],
    ask: () => ({ statistics: "main_input,unexplained,min,max" }),
    unitless: 2,
    unexplained: 1,
    value: (i, [input]) => input[i],
    names: (field) => field.sensitivity,
    remark: (i, [, unexplained]) => `unexplained ${percent(unexplained[i])}`,
    title: ({ field }) => `${field}, the input with the largest share of its variance`,
    palette: () => "names",
    range: () => [0, SHADES],
  },
  unexplained: {
    ...SHARE,
    label: "Unexplained share",
    needs: [],
    ask: () => ({ statistics: "unexplained,min,max" }),
    unitless: 1,
    unexplained: 0,
    title: ({ field }) => `${field}, share of its variance that no input explains alone`,
  },
};

// Each cell's value, whether the field is within `cutoff` of zero there, and whether it is counted
// apart. The value is Infinity if it rests on a time that never comes.
export function evaluate(quantity, cutoff, layers, runs, dryMark) {
  const values = new layers[0].constructor(layers[0].length);
  const zero = new Uint8Array(values.length).fill(1);
  for (let i = 0; i < values.length; ++i) values[i] = quantity.value(i, layers, dryMark);
  for (const layer of layers.slice(quantity.unitless ?? 0)) {
    for (let i = 0; i < values.length; ++i) {
      if (!(Math.abs(layer[i]) <= cutoff)) zero[i] = 0;
      if (layer[i] === Infinity && Number.isNaN(values[i])) values[i] = Infinity;
    }
  }
  const apart = new Uint8Array(values.length);
  if (quantity.apart) apart.forEach((_, i) => (apart[i] = quantity.apart(i, layers, runs)));
  return { values, zero, apart, layers };
}
