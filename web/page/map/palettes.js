// Colour scales in which equal steps of value look equally large: each is a path through the Oklab
// colour space, cut into pieces of equal length.

export const SHADES = 256;
// For the kinds of cell_values.js. The scales that they appear beside have nothing like them.
export const KIND_COLOURS = {
  zero: [226, 219, 205],
  partlyDry: [158, 142, 108],
  newlyWet: [214, 40, 200],
  newlyDry: [0, 150, 90],
};
export const NEVER_COLOUR = [200, 204, 209];

const PATHS = {
  water: ["e8fafd", "a6e1ee", "5cbce0", "2a8fcb", "1c61ab", "173a7d", "0d1a45"],
  viridis: [
    "440154",
    "472d7b",
    "3b528b",
    "2c728e",
    "21918c",
    "28ae80",
    "5ec962",
    "addc30",
    "fde725",
  ],
  ember: ["fffbdc", "fdcf7c", "f7934f", "de5557", "a72f6e", "641a72", "20114b"],
  balance: ["17407f", "3f7fbf", "9cc3e0", "fafafa", "f0ae94", "cc5a43", "7d1420"],
};

const RGB_TO_CONES = [
  [0.4122214708, 0.5363325363, 0.0514459929],
  [0.2119034982, 0.6806995451, 0.1073969566],
  [0.0883024619, 0.2817188376, 0.6299787005],
];
const CONES_TO_OKLAB = [
  [0.2104542553, 0.793617785, -0.0040720468],
  [1.9779984951, -2.428592205, 0.4505937099],
  [0.0259040371, 0.7827717662, -0.808675766],
];

const times = (matrix, [x, y, z]) => matrix.map(([a, b, c]) => a * x + b * y + c * z);
const linear = (c) => (c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
const channels = (hex) => hex.match(/../g).map((pair) => parseInt(pair, 16));

function oklab(rgb) {
  const light = rgb.map((channel) => linear(channel / 255));
  return times(CONES_TO_OKLAB, times(RGB_TO_CONES, light).map(Math.cbrt));
}

// `count` colours along the path through `stops`.
function evenShades(stops, count) {
  const fine = stops.slice(1).flatMap((to, i) => {
    const mix = (share) => to.map((channel, c) => stops[i][c] + share * (channel - stops[i][c]));
    return Array.from({ length: SHADES + 1 }, (_, step) => mix(step / SHADES));
  });
  const points = fine.map(oklab);
  let length = 0;
  const along = points.map((point, i) => {
    const last = points[Math.max(i - 1, 0)];
    return (length += Math.hypot(...point.map((value, axis) => value - last[axis])));
  });
  return Array.from({ length: count }, (_, shade) => {
    const at = along.findIndex((distance) => distance >= (shade / (count - 1)) * length);
    return fine[at].map(Math.round);
  });
}

// A diverging scale keeps its lightest colour exactly in the middle.
function shadesOf(name) {
  const stops = PATHS[name].map(channels);
  if (name !== "balance") return evenShades(stops, SHADES);
  const middle = (stops.length - 1) / 2;
  const halves = [stops.slice(0, middle + 1), stops.slice(middle)];
  return halves.flatMap((half) => evenShades(half, SHADES / 2));
}

// For things that have no order. The first seven stay apart for the colour-blind.
const DISTINCT = ["0072b2", "e69f00", "009e73", "cc79a7", "56b4e9", "d55e00", "f0e442"].map(
  channels,
);

// They come round again darker, and then lighter.
function distinctShade(_, i) {
  const towards = [(c) => c, (c) => 0.5 * c, (c) => 0.5 * (c + 255)];
  const round = Math.floor(i / DISTINCT.length) % towards.length;
  return DISTINCT[i % DISTINCT.length].map(towards[round]).map(Math.round);
}

// For each name, SHADES colours as [red, green, blue].
export const PALETTES = {
  ...Object.fromEntries(Object.keys(PATHS).map((name) => [name, shadesOf(name)])),
  names: Array.from({ length: SHADES }, distinctShade),
};
