// Turns the layers of an answer into what the map shows at each cell.
import { isDry } from "./fields.js";

// A cell of any kind but the first is drawn apart from the colour bar.
export const KIND = {
  ordinary: 0,
  zero: 1, // or dry
  partlyDry: 2, // its value would be a distance from dry ground
  newlyWet: 3,
  newlyDry: 4,
};

// Each cell's value, its kind, and whether it is counted apart. The value is Infinity if it rests on
// a time that never comes, and NaN if it would rest on the number that marks dry ground.
// `context` has the `field`, the `choice`, the `answer`, and the `cutoff` up to which a value is zero.
export function evaluate(quantity, layers, context) {
  const { field, cutoff } = context;
  const values = new layers[0].constructor(layers[0].length);
  const [kinds, apart] = [0, 1].map(() => new Uint8Array(values.length));
  const inUnits = quantity.inUnits?.map((layer) => layers[layer]) ?? layers;
  const marks = quantity.isLevel
    ? (value) => value === field.dry_mark
    : (value) => isDry(field, value);
  for (let i = 0; i < values.length; ++i) {
    let value = quantity.value(i, layers);
    let [anyDry, allZero] = [false, true];
    for (const layer of inUnits) {
      if (marks(layer[i])) anyDry = true;
      else if (!(Math.abs(layer[i]) <= cutoff)) allZero = false;
      if (layer[i] === Infinity && Number.isNaN(value)) value = Infinity;
    }
    const usual = allZero ? KIND.zero : KIND.ordinary;
    const beside = anyDry && !allZero && !quantity.countsRuns ? KIND.partlyDry : usual;
    kinds[i] = quantity.kind?.(i, layers, beside, context) ?? beside;
    const hasNone = kinds[i] > KIND.zero || (kinds[i] && anyDry && !quantity.countsRuns);
    values[i] = hasNone ? NaN : value;
    apart[i] = quantity.apart?.(i, layers) ?? 0;
  }
  return { values, kinds, apart, layers };
}
