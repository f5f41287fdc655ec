// Numbers as people read them.

export const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

export const count = (number) => number.toLocaleString("en-US");

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function figure(value, digits = 4) {
  if (Number.isNaN(value)) return "–";
  if (value === Infinity) return "never";
  const rounded = Number(value.toPrecision(digits));
  const size = Math.abs(rounded);
  const plain = size === 0 || (size >= 1e-4 && size < 1e7);
  return (plain ? String(rounded) : rounded.toExponential().replace("e+", "e")).replace(/^-/, "−");
}

// Five, or as many more as tell apart a field's values from `low` to `high`, and show its error.
export function digitsFor({ precision, absolute_error: error }, low, high) {
  const finest = Math.min((high - low) / 100 || Infinity, error ?? Infinity);
  const needed = Math.floor(Math.log10(Math.max(-low, high))) - Math.floor(Math.log10(finest)) + 1;
  return clamp(needed || 0, 5, precision === "float32" ? 8 : 15);
}

function roundedUp(value, digits) {
  const nearest = Number(value.toPrecision(digits));
  if (!(nearest < value)) return nearest;
  const lastDigit = 10 ** (Number(value.toExponential().split("e")[1]) + 1 - digits);
  return Number((nearest + lastDigit).toPrecision(digits));
}

// Bounds are rounded outwards, so that what is written holds too.
export const upperBound = (value, digits) => figure(roundedUp(value, digits), digits);
export const lowerBound = (value, digits) => figure(-roundedUp(-value, digits), digits);

// The margin of an estimate that is written with five digits, which may cost more than it had.
export const marginOf = (estimate, margin) =>
  upperBound(margin + Math.abs(Number(estimate.toPrecision(5)) - estimate), 2);

// NaN unless it can mean only one number. "1,5" does, but "1,500" does not.
export function readNumber(text) {
  const plain = text.trim().replaceAll("−", "-");
  if (/^[-+]?[1-9]\d{0,2},\d{3}$/.test(plain)) return NaN;
  if (!/^[-+]?(\d+[.,]?\d*|[.,]\d+)(e[-+]?\d+)?$/i.test(plain)) return NaN;
  const number = Number(plain.replace(",", "."));
  return Number.isFinite(number) ? number : NaN;
}

// Coordinates and ticks, which may differ only in their last digits.
export const exactly = (value) => figure(value, 11);

// CF writes "1" for a quantity without units.
const hasUnits = (units) => units && units !== "1";
export const withUnits = (text, units) =>
  hasUnits(units) && text !== "never" ? `${text} ${units}` : text;
export const axisLabel = (name, units) => (hasUnits(units) ? `${name} (${units})` : name);

export function bytes(number) {
  const power = clamp(Math.floor(Math.log10(number) / 3), 0, 4);
  return `${figure(number / 1000 ** power, 3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

// The least of 1, 2 and 5 times a power of ten that is no less than `least`.
export function roundStep(least) {
  const decade = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].find((factor) => factor * decade >= least * 0.999999) * decade;
}

// At most about `most` round numbers from `low` to `high`.
export function ticks(low, high, most, leastStep = 0) {
  const step = Math.max(roundStep((high - low) / Math.max(most, 1)), leastStep);
  const first = Math.ceil(low / step - 1e-6);
  const length = Math.floor(high / step + 1e-6) - first + 1;
  return Array.from({ length }, (_, i) => (first + i) * step);
}

// Round ends that differ, and enclose `low` and `high` but for a solver's rounding.
export function roundRange(low, high) {
  if (!Number.isFinite(high - low)) return [0, 1];
  const step = roundStep((high - low || Math.abs(high) || 10) / 20);
  const first = Math.floor(low / step + 1e-3);
  return [first * step, Math.max(Math.ceil(high / step - 1e-3), first + 1) * step];
}

// Timesteps as an axis: the middle of step n lies at its time, or at n if the field has no times.
export function timeAxis({ time, steps }) {
  const { start, step, times, units } = time ?? { start: 0, step: 1, units: "" };
  const axis = { name: time ? "t" : "step", units, whole: !time, count: steps, middles: times };
  return { ...axis, origin: start - step / 2, spacing: step };
}

export const middleOf = (axis, index) =>
  axis.middles?.[index] ?? axis.origin + (index + 0.5) * axis.spacing;

export const indexAt = (axis, place) =>
  clamp(Math.floor((place - axis.origin) / axis.spacing), 0, axis.count - 1);

// To a hundredth of the axis's spacing, or a little better.
export function placeOn({ name, units, spacing }, place) {
  const decimals = spacing ? clamp(Math.ceil(2 - Math.log10(spacing)), 0, 100) : 20;
  return withUnits(`${name} = ${exactly(Number(place.toFixed(decimals)))}`, units);
}

// Empty for a field that has one step and no time, such as a peak.
export function describeStep(field, step) {
  const time = timeAxis(field);
  if (!field.time && "only_step" in field) return placeOn(time, field.only_step); // a saved page's
  return field.time || field.steps > 1 ? placeOn(time, middleOf(time, step)) : "";
}

export const percent = (share) => (Number.isNaN(share) ? "–" : `${(100 * share).toFixed(1)}%`);
export const percentMargin = (share) => percent(Math.ceil(1000 * share) / 1000);
