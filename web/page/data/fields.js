// What the page makes of a field, as /v1/study describes it.

const DEPTH_LIKE = /depth|^(h|water|alpha.water)$/i;
const TRACE_OF_WATER = 1e-6; // solvers leave it everywhere

// A depth's peak is a depth, but its time of arrival is not.
export const isDepth = ({ name, derived }) =>
  derived
    ? ["peak", "lowest"].includes(derived.kind) && DEPTH_LIKE.test(derived.from)
    : DEPTH_LIKE.test(name);

// Cells up to the cutoff are drawn apart from the colour bar, under this name.
export const zeroName = (field) => (isDepth(field) ? "dry" : "zero");
export const usualCutoff = (field) => (isDepth(field) ? TRACE_OF_WATER : 0);

// What its values belong to: a "cell" or a "node".
export const nounOf = (field, study) =>
  study.places.find(({ name }) => name === field.place).at === "nodes" ? "node" : "cell";

export const fieldNamed = (study, name) => study.fields.find((field) => field.name === name);
