// The directions of a plane in space: unit vectors across it, up it, and through it.
import { placeOn } from "../numbers.js";

export const ANY = 3; // in place of an axis, for a plane that is turned and tilted

const UNITS = [0, 1, 2].map((axis) => [0, 1, 2].map((i) => Number(i === axis)));

const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];

// The plane is turned about z from the x axis, and then tilted back from upright, in degrees.
export function basisOf({ axis, turn, tilt }) {
  if (axis !== ANY) return [...UNITS.filter((_, i) => i !== axis), UNITS[axis]];
  const [[cosTurn, sinTurn], [cosTilt, sinTilt]] = [turn, tilt].map((degrees) =>
    [Math.cos, Math.sin].map((ratio) => ratio((degrees * Math.PI) / 180)),
  );
  return [
    [cosTurn, sinTurn, 0],
    [-sinTurn * sinTilt, cosTurn * sinTilt, cosTilt],
    [sinTurn * cosTilt, -cosTurn * cosTilt, sinTilt],
  ];
}

// How far the box reaches along `direction`, as [low, high].
function reachOf([lows, highs], direction) {
  const ends = direction.map((share, i) => [share * lows[i], share * highs[i]]);
  return [Math.min, Math.max].map((pick) => ends.reduce((sum, end) => sum + pick(...end), 0));
}

// The `axes` and `bounds` of a plane that shows all of the box. An axis that is not x, y or z is
// numbered from its `zero`, the box's end.
export function planeAround(box, basis, { axis, tilt }, units) {
  const bounds = basis.slice(0, 2).map((direction) => reachOf(box, direction));
  const inPlane = [..."xyz"].filter((_, i) => i !== axis);
  const names = axis === ANY ? ["across", tilt === 0 && basis[1][2] === 1 ? "z" : "up"] : inPlane;
  const axes = names.map((name, i) => ({ name, units, zero: name.length > 1 ? bounds[i][0] : 0 }));
  return { axes, bounds, toScale: true };
}

export const describeAngles = ({ turn, tilt }) => `turned ${turn}°, tilted ${tilt}°`;

// The slice at the choice's `depth` through the box: its `level` along basis[2], and a `caption`.
export function sliceThrough(box, choice, units) {
  const direction = basisOf(choice)[2];
  const [low, high] = reachOf(box, direction);
  const nudge = 1e-6; // keeps a slice inside the mesh, and off the faces at round positions
  const level = low + (nudge + choice.depth * (1 - 3 * nudge)) * (high - low);
  // The plane's nearest point to the box's middle.
  const middle = box[0].map((end, i) => (end + box[1][i]) / 2);
  const away = low + choice.depth * (high - low) - dot(middle, direction);
  const point = middle.map((place, i) => {
    const axis = { name: "xyz"[i], units, spacing: (box[1][i] - box[0][i]) / 10 };
    return placeOn(axis, place + away * direction[i]);
  });
  const caption = point[choice.axis] ?? `${describeAngles(choice)}, through ${point.join(", ")}`;
  return { level, caption };
}
