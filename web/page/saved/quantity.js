// Which of the live page's quantities a saved map is, and how a bound or a margin differs from it.
import { KIND } from "../data/cell_values.js";
import { fromZero, pairedLevelAtWorst, QUANTITIES } from "../data/quantities.js";

const BY_STATISTIC = {
  "level:": "level",
  "rate:": "rate",
  "exceed:": "exceedance",
  "sensitivity:": "sensitivity",
  mean: "mean",
  sd: "sd",
  skewness: "skewness",
  kurtosis: "kurtosis",
  unexplained: "unexplained",
  main_input: "mainInput",
  min_run: "minRun",
  max_run: "maxRun",
};
const SIZE = { palette: () => "ember", range: fromZero, remark: undefined };

function likeLive({ name, statistic, plane, of_change: ofChange }) {
  const kind = BY_STATISTIC[statistic.replace(/:.*/, ":")] ?? "percentile";
  const usual = QUANTITIES[kind];
  if (plane === "rank_error") {
    if (kind === "percentile") return QUANTITIES.rankError;
    return { ...usual, ...SIZE, legend: name, isBound: true, infinity: () => "no limit" };
  }
  const { infinity, minusInfinity } = QUANTITIES.levelUpper;
  const bound = plane !== "estimate" && {
    isBound: true,
    isLowerBound: plane.endsWith("lower"),
    infinity,
    minusInfinity,
    remark: undefined,
    caveat: kind === "level" ? usual.caveat : undefined,
    ...(plane.startsWith("confidence") &&
      kind === "percentile" && { caveat: QUANTITIES.samplingError.caveat }),
  };
  // A missing run may wet a cell that no counted one does.
  if (kind === "rate" && plane === "upper")
    bound.kind = (i, [most], ofRuns) => (most[i] > 0 ? KIND.ordinary : ofRuns);
  if (!ofChange) return { ...usual, ...bound };
  if (kind === "percentile") return QUANTITIES.paired;
  if (kind === "level") return bound ? pairedLevelAtWorst : QUANTITIES.pairedLevel;
  // How often the change is above 0, which it may be where the scenario is always dry.
  return { ...usual, ...SIZE, caveat: undefined, kind: () => KIND.ordinary };
}

export function quantityOf(map) {
  const quantity = { ...likeLive(map), needs: [], title: () => `${map.name}: ${map.meaning}` };
  return map.name.endsWith("_total_sensitivity") ? { ...quantity, remark: undefined } : quantity;
}

// The part of the viewer's choice that makes that quantity ask for the map.
export function choiceOf({ name, field, statistic }, { scenario = null, weights = null }) {
  const [, argument] = statistic.split(":");
  const quantity = name.slice(field.length + 1);
  const [period, threshold, input] = [argument, argument, argument];
  return { field, quantity, scenario, weights, statistic, period, threshold, input };
}
