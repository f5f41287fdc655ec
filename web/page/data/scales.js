// From the values that were read to those that are drawn, and to the ends of their colour bar.

const OUTLYING_SHARE = 0.0005;

// A value for each pixel: NaN where there is no cell.
export function pick(layer, positions) {
  const picked = new layer.constructor(positions.length);
  for (let i = 0; i < picked.length; ++i) picked[i] = positions[i] < 0 ? NaN : layer[positions[i]];
  return picked;
}

// A few wild cells must not wash out the map; but a few cells may be all that it has to show.
export function extremes(values) {
  const sorted = values.filter(Number.isFinite).sort();
  const outlying = Math.floor(sorted.length * OUTLYING_SHARE);
  const most = [sorted[outlying], sorted.at(-1 - outlying)];
  return most[0] < most[1] ? most : [sorted[0], sorted.at(-1)];
}

export function limited([least, greatest], { low, high }) {
  const span = greatest - least;
  const from = low ?? (high !== null && high <= least ? high - span : least);
  const to = high ?? greatest;
  return [from, to > from ? to : from + span];
}
