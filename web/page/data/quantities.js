// What the map can show. For a choice (see choice.js), each quantity gives:
//   ask       the statistics and planes that it needs
//   askAlso   optionally, others, which have other planes
//   value     a cell's value, from those layers and then, if it `compares`, the earlier epoch's
//   isBound   whether that is an upper bound, and so must not be rounded down
//   caveat    optionally, what the caption must say, given the layers on screen and their answer
//   apart     optionally, whether a cell is left out when the colour bar's range is chosen
//   infinity  what an infinite value means in a field, unless it is "never"
//   minusInfinity  optionally, what that value means
//   inUnits   which of its layers are values of the field, if not all are
//   isLevel   whether it is a return level, for which dry ground is the mildest outcome
//   countsRuns  whether it has a value even where some runs are dry
//   kinds     optionally, which of cell_values.js's kinds it can have beside dry ground, and what
//             each means, given the frame
//   kind      optionally, a cell's kind, given its layers, the usual one and evaluate()'s context
//   option    optionally, what the field must have in the study file
//   remark    optionally, what to say beside a cell's value
//   margin, unexplained  for sensitivity: which layers those are
//   names     optionally, what its values stand for, in place of a colour bar
//   ofRuns    whether its values are runs' ids, of which the commonest have such names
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
import { KIND } from "./cell_values.js";
import { hasDryMark, isDepth, isDry } from "./fields.js";
import { runsIn, worstOf } from "./weights.js";

export function statisticName(statistic) {
  const named = { min: "minimum", max: "maximum", p50: "median" }[statistic];
  const suffix = /(?<![1.])[123]$/.test(statistic) && ["st", "nd", "rd"][statistic.at(-1) - 1];
  return named ?? `${statistic.slice(1)}${suffix || "th"} percentile`;
}

const DRY_IN_SOME_RUNS = { partlyDry: () => "dry in some runs, so it has none" };
const MAY_BE_DRY = { partlyDry: () => "the interval reaches from dry ground to a level" };

export const fromZero = (_, high) => roundRange(0, high);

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

// The upper bound also has the missing runs' rate, of which the caption tells already.
function rateCaveat([rate, lower, upper], { missing_rate: missing }) {
  let worst = 0;
  for (let i = 0; i < rate.length; ++i) {
    const doubt = Math.max(upper[i] - missing - rate[i], rate[i] - lower[i]);
    if (doubt > SLACK * upper[i]) worst = Math.max(worst, doubt);
  }
  return worst > 0 ? `estimates, each within ${upperBound(worst, 2)} a year` : "";
}

function rateRemark(i, [rate, lower, upper]) {
  const bounds = Number.isNaN(upper[i])
    ? "its bounds were not saved"
    : `guaranteed ${lowerBound(lower[i], 3)} to ${upperBound(upper[i], 3)} a year`;
  return rate[i] > 0 ? `once in ${figure(1 / rate[i], 3)} years\n${bounds}` : bounds;
}

const moment = (statistic, name) => ({
  label: name[0].toUpperCase() + name.slice(1),
  legend: name,
  option: "moments",
  needs: [],
  ask: () => ({ statistics: `${statistic},min,max`, planes: "estimate,rank_error" }),
  inUnits: [2, 4],
  kinds: DRY_IN_SOME_RUNS,
  value: (i, [estimate]) => estimate[i],
  remark: (i, [estimate, margin]) =>
    margin[i] < Infinity ? `margin ${marginOf(estimate[i], margin[i])}` : "",
  title: ({ field }) => `${field}, ${name}`,
});

const SHARE = {
  legend: "share of variance",
  option: "sensitivity",
  kinds: DRY_IN_SOME_RUNS,
  value: (i, [share]) => 100 * share[i],
  units: "%",
  palette: () => "ember",
  range: () => [0, 100],
};

const level = (planeOf, meaningOf) => ({
  option: "rates",
  isLevel: true,
  needs: ["period"],
  ask: ({ period }, field) => ({ statistics: `level:${period}`, planes: planeOf(field) }),
  value: (i, [value]) => value[i],
  caveat: ([values]) => (values.every(Number.isNaN) ? "the runs' rates add up to too little" : ""),
  title: ({ period }, _units, _earlier, field) =>
    `${field.name}, ${meaningOf(field)}1-in-${period}-year level`,
  palette: (field) => (isDepth(field) ? "water" : "viridis"),
  range: roundRange,
});

// What the rounding of weights and rates may cost.
const SLACK = 1e-6;

// Where one run of a pair is dry, the change is NaN. `isRise` says whether it is above 0, given the
// second layer; or gives null if the map has no value anywhere.
const pairedKind =
  (isRise) =>
  (i, [change, beyondZero, least, greatest], usual, context) => {
    const { field, cutoff } = context;
    if (!Number.isNaN(change[i])) {
      const isNone = change[i] === 0 || Math.abs(change[i]) <= cutoff;
      return isNone && usual === KIND.zero ? KIND.zero : KIND.ordinary;
    }
    const rises =
      hasDryMark(field) && runsIn(context.answer) > 0 ? isRise(beyondZero[i], context) : null;
    if (rises === null) return KIND.ordinary;
    const levels = [least[i], greatest[i]].filter((value) => !isDry(field, value));
    // An archive of release 0.6.0 lacks the second layer.
    if (Number.isNaN(beyondZero[i]))
      return [KIND.newlyDry, KIND.partlyDry, KIND.newlyWet][levels.length];
    const aboveDry = levels.map((value) => value > field.dry_ranks_as);
    if (aboveDry[0] !== aboveDry.at(-1)) return KIND.partlyDry;
    return aboveDry[0] === rises ? KIND.newlyWet : KIND.newlyDry;
  };

// Of each run's change from the baseline's run of the same draw.
const paired = (statisticOf, nameOf, beyondZero, isRise) => ({
  legend: "change",
  ask: (choice, field) => ({
    statistics: `${statisticOf(choice)},${beyondZero}`,
    compare_with: field.compare_with,
  }),
  askAlso: { statistics: "min,max", compare_with: undefined },
  inUnits: [2, 3],
  kind: pairedKind(isRise),
  kinds: {
    newlyWet: ({ choice, baseline }) => `wet in ${choice.scenario}, and dry in ${baseline}`,
    newlyDry: ({ choice, baseline }) => `dry in ${choice.scenario}, and wet in ${baseline}`,
    partlyDry: () => "wet in only one of the two scenarios",
  },
  value: (i, [change]) => change[i],
  caveat: (_, { scenario, compare_with: baseline }) =>
    scenario === baseline ? "this is the baseline: choose another scenario" : "",
  title: (choice, _units, _earlier, field) =>
    `${field.name}, ${nameOf(choice)} of its change from ${field.compare_with}`,
  palette: () => "balance",
  range: aboutZero,
});

// `addedIn(answer)` is the rate of the missing draws that count as the worst of all.
const pairedLevel = (addedIn) =>
  paired(
    ({ period }) => `level:${period}`,
    ({ period }) => `1-in-${period}-year level`,
    "rate:0",
    (rate, { choice, field, answer }) => {
      const reaches = (one) => (one + addedIn(answer)) * choice.period >= 1 - SLACK;
      return reaches(answer.counted_rate) ? reaches(rate) !== field.low_is_worse : null;
    },
  );

// Only a saved page has it.
export const pairedLevelAtWorst = {
  ...pairedLevel((answer) => answer.missing_rate),
  option: "rates",
  isBound: true,
  infinity: () => "no limit",
  minusInfinity: "no limit",
};

const extremeRun = (statistic) => ({
  label: `Run that set the ${statisticName(statistic)}`,
  option: "kept",
  needs: [],
  ask: () => ({ statistics: `${statistic}_run,min,max` }),
  inUnits: [1, 2],
  countsRuns: true,
  value: (i, [run]) => run[i],
  ofRuns: true,
  names: () => [],
  title: ({ field }) => `${field}, the run that set its ${statisticName(statistic)}`,
  palette: () => "names",
  range: () => [0, SHADES],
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
    ask: ({ threshold }) => ({ statistics: `rate:${threshold}`, planes: "estimate,lower,upper" }),
    askAlso: { statistics: "min,max", planes: "estimate" },
    inUnits: [3, 4],
    countsRuns: true,
    value: (i, [rate]) => rate[i],
    remark: rateRemark,
    caveat: rateCaveat,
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
      "exceed:0",
      (share, { choice }) => share > 1 - choice.statistic.slice(1) / 100 + SLACK,
    ),
    label: "Change from the baseline",
    option: "paired",
    needs: ["statistic"],
  },
  pairedLevel: {
    ...pairedLevel(() => 0),
    label: "Return level of that change",
    option: "pairedRates",
    needs: ["period"],
  },
  spread: {
    label: "Spread (p95 − p5)",
    legend: "spread",
    needs: [],
    ask: () => ({ statistics: "p5,p95" }),
    value: (i, [p5, p95]) => p95[i] - p5[i],
    kinds: { partlyDry: () => "one of the two percentiles is dry ground" },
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
    inUnits: [3, 4],
    countsRuns: true,
    value: (i, [chance]) => 100 * chance[i],
    // Zero is above a negative threshold, so such a cell has a chance like any other.
    kind: (i, [chance, , , , max], usual, { choice, field }) =>
      choice.threshold < 0 && chance[i] > 0 && !isDry(field, max[i]) ? KIND.ordinary : usual,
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
    kinds: MAY_BE_DRY,
    value: (i, [estimate, lower, upper]) =>
      Math.max(upper[i] - estimate[i], estimate[i] - lower[i]),
    title: ({ field, statistic }) =>
      `${field}, guaranteed bound on the error of the ${statisticName(statistic)}`,
    palette: () => "ember",
    range: fromZero,
  },
  rankError: {
    label: "Guaranteed rank error",
    option: "ranks",
    legend: "error bound",
    isBound: true,
    needs: ["statistic"],
    guaranteed: true,
    ask: ({ statistic }) => ({ statistics: statistic, planes: "rank_error,estimate,lower,upper" }),
    value: (i, [bound]) => (atResolution(i, [bound]) ? 0 : 100 * bound[i]),
    inUnits: [1, 2, 3],
    countsRuns: true,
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
    kinds: MAY_BE_DRY,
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
    value: (i, [now, then]) => now[i] - then[i],
    kind: (i, [now], usual, { field }) =>
      usual !== KIND.partlyDry ? usual : isDry(field, now[i]) ? KIND.newlyDry : KIND.newlyWet,
    kinds: { newlyWet: () => "wet now, and dry then", newlyDry: () => "dry now, and wet then" },
    minusInfinity: "comes now, and did not then",
    title: ({ field, statistic }, _, earlier) =>
      `${field}, change in the ${statisticName(statistic)} ` +
      `since epoch ${earlier.epoch} (${counted(runsIn(earlier), "run")})`,
    palette: () => "balance",
    range: aboutZero,
  },
  maxRun: extremeRun("max"),
  minRun: extremeRun("min"),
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
    inUnits: [4, 6],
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
    inUnits: [2, 3],
    kinds: DRY_IN_SOME_RUNS,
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
    inUnits: [1, 2],
    unexplained: 0,
    title: ({ field }) => `${field}, share of its variance that no input explains alone`,
  },
};
