// What the page makes of a study's weights (docs/guide/hazard-maps.md).
import { counted, figure } from "../numbers.js";

// Gives each field its own `sets` of weights and `periods`, which are empty unless it is weighted.
export function withWeights(study) {
  const { fields, sets, return_periods: periods } = study.weighting;
  const own = ({ name }) => (fields.includes(name) ? { sets, periods } : { sets: [], periods: [] });
  return { ...study, fields: study.fields.map((field) => ({ ...field, ...own(field) })) };
}

// The parameters that say, in every request about the field, which runs count and by how much.
export const runsChosen = (field, { scenario, weights }) => ({
  ...(scenario !== null && { scenario }),
  ...(field.sets.length > 0 && { weights }),
});

// The bound on a return level that allows for the missing runs.
export const worstOf = (field) =>
  field.low_is_worse ? { plane: "lower", name: "least" } : { plane: "upper", name: "most" };

// How many runs a map reflects. Its `runs` are those of all the scenarios, and include any that are
// withdrawn, weigh nothing or lack a partner.
export const runsIn = (answer) =>
  (answer.scenario_runs ?? answer.runs) - (answer.runs_without_weight?.length ?? 0);

// For the caption of the map that is in this answer, whose scenario has these `runs`.
export function describeWeights(answer, field, runs) {
  const { weights, missing_rate: missing } = answer;
  if (!answer.withdrawn) return "";
  const ofStudy = new Set(answer.withdrawn);
  const withdrawn = runs.filter((run) => ofStudy.has(run));
  const lacking =
    field.periods.length > 0 ? `a rate of ${figure(missing, 3)} a year` : "some weight";
  const fate = field.keep_values ? "withdrawn and left out" : "withdrawn, but still in this map";
  return [
    weights ? `weighted by ${weights}` : "unweighted",
    missing > 0 && `${lacking} is missing`,
    withdrawn.length > 0 && `${counted(withdrawn.length, "run")} ${fate}`,
  ]
    .filter(Boolean)
    .join(", ");
}
