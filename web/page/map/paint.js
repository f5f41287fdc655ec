// Turns a patch's values into a picture. The work grows with the screen, and not with the mesh.
import { KIND } from "../data/cell_values.js";
import { KIND_COLOURS, NEVER_COLOUR, PALETTES, SHADES } from "./palettes.js";

const EDGE_OPACITY = 215;

const packed = (rgb) => new Uint32Array(Uint8Array.of(...rgb, 255).buffer)[0];

// `patch` is described in surfaces/surface.js, and has a value for each pixel.
export function paint(
  patch,
  { values, kinds, apart, layers },
  { range: [low, high], palette },
  lines,
) {
  const { width, height, outlines } = patch;
  const colours = Uint32Array.from(PALETTES[palette], packed);
  const neverColour = packed(NEVER_COLOUR);
  const kindColours = [];
  for (const [kind, rgb] of Object.entries(KIND_COLOURS)) kindColours[KIND[kind]] = packed(rgb);
  const present = []; // whether each kind is
  const shadesPerUnit = SHADES / (high - low);
  const image = new ImageData(width, height);
  const pixels = new Uint32Array(image.data.buffer);
  let [below, above, nevers] = [false, false, false];
  for (let pixel = 0; pixel < pixels.length; ++pixel) {
    const value = values[pixel];
    if (kinds[pixel] !== KIND.ordinary) {
      pixels[pixel] = kindColours[kinds[pixel]];
      present[kinds[pixel]] = true;
    } else if (value === Infinity) {
      pixels[pixel] = neverColour;
      nevers = true;
    } else if (!Number.isNaN(value)) {
      const shade = (value - low) * shadesPerUnit;
      below ||= shade < -0.5;
      above ||= shade > SHADES + 0.5;
      pixels[pixel] = colours[Math.min(Math.max(shade, 0), SHADES - 1) | 0];
    }
  }
  if (lines && outlines) outlineCells(image, outlines);

  const canvas = new OffscreenCanvas(width, height);
  canvas.getContext("2d").putImageData(image, 0, 0);
  return { patch, values, kinds, apart, layers, canvas, below, above, present, nevers };
}

function outlineCells({ data, width }, positions) {
  for (let pixel = width; pixel < positions.length; ++pixel) {
    const cell = positions[pixel];
    const onEdge = cell !== positions[pixel - 1] || cell !== positions[pixel - width];
    if (onEdge && data[4 * pixel + 3]) data[4 * pixel + 3] = EDGE_OPACITY;
  }
}

// The cell that the finest picture shows at `place`, and its value; or null.
export function readAt(pictures, place) {
  for (const { patch, values, kinds, apart, layers } of pictures.toReversed()) {
    const [column, row] = [patch.width, patch.height].map((size, axis) => {
      const [low, high] = patch.extent[axis];
      return Math.floor(((place[axis] - low) / (high - low)) * size);
    });
    if (column < 0 || column >= patch.width || row < 0 || row >= patch.height) continue;
    const pixel = row * patch.width + column;
    const at = patch.positions ? patch.positions[pixel] : pixel;
    if (at < 0) return null;
    const flags = { kind: Object.keys(KIND)[kinds[pixel]], apart: apart[pixel] === 1 };
    return { ...patch.identify(at), value: values[pixel], pixel, layers, ...flags };
  }
  return null;
}
