// What the page makes of a field, as /v1/study describes it.

const DEPTH_LIKE = /depth|^(h|water|alpha.water)$/i;
const TRACE_OF_WATER = 1e-6; // solvers leave it everywhere

// A depth's peak is a depth, but its time of arrival is not.
export const isDepth = ({ name, derived }) =>
  derived
    ? ["peak", "lowest"].includes(derived.kind) && DEPTH_LIKE.test(derived.from)
    : DEPTH_LIKE.test(name);

export const hasDryMark = (field) => field.dry_mark !== undefined;

// Whether a percentile or a bound stands for dry ground. Where that ranks beyond every level, so
// does a bound with no limit on that side. A bound on doubles that were rounded is one float wider.
export const isDry = ({ dry_mark: mark, dry_ranks_as: place, precision }, value) =>
  Math.abs(value - mark) <= (precision === "float32" ? 2 ** -23 * Math.abs(mark) : 0) ||
  (place !== mark && value === place * Infinity);

// Cells up to the cutoff are drawn apart from the colour bar, under this name. A level of 0 is not
// dry, so a level whose dry ground has a mark has no usual cutoff.
export const zeroName = (field) => (isDepth(field) || hasDryMark(field) ? "dry" : "zero");
export const usualCutoff = (field) =>
  isDepth(field) ? TRACE_OF_WATER : hasDryMark(field) ? NaN : 0;

// What its values belong to: a "cell" or a "node".
export const nounOf = (field, study) =>
  study.places.find(({ name }) => name === field.place).at === "nodes" ? "node" : "cell";

export const fieldNamed = (study, name) => study.fields.find((field) => field.name === name);
