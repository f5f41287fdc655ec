// Draws a frame as a figure that stands by itself: title, map, axes, colour bar and provenance.
import { KIND } from "../data/cell_values.js";
import { zeroName } from "../data/fields.js";
import {
  axisLabel,
  counted,
  describeStep,
  exactly,
  figure,
  middleOf,
  ticks,
  withUnits,
} from "../numbers.js";
import { isNarrow } from "./camera.js";
import { KIND_COLOURS, NEVER_COLOUR, PALETTES } from "./palettes.js";

const INK = "#1c2733";
const QUIET = "#5d6b7a";
const FONT = getComputedStyle(document.documentElement).fontFamily;
const BAR = { gap: 18, width: 14, tip: 9, swatchPitch: 20, shortest: 200 };
const MOST_INDENT = 120;
const ruler = new OffscreenCanvas(1, 1).getContext("2d");

export const kindName = (kind, field) =>
  ({ partlyDry: "partly dry", newlyWet: "newly wet", newlyDry: "newly dry" })[kind] ??
  zeroName(field);

export function captionOf(frame, study) {
  const { plane, choice, field } = frame;
  const when = plane.showsTime ? "" : describeStep(field, choice.step);
  const { exaggeration, cutoff } = choice;
  const stretch = plane.toScale && exaggeration !== 1 && `vertical × ${exaggeration}`;
  const cut = cutoff !== null && `${zeroName(field)} up to ${withUnits(cutoff, field.units)}`;
  const source = [study.name, choice.scenario].filter(Boolean).join(", ");
  const basis = `${counted(frame.runs, "run")} of ${source}, epoch ${frame.epoch}`;
  const sampled = frame.pictures.at(-1).patch.sampling;
  const parts = [when, plane.caption, stretch, cut, basis, frame.caveat, sampled, apartNote(frame)];
  return parts.filter(Boolean).join("  ·  ");
}

function apartNote({ pictures }) {
  const { values, apart } = pictures.at(-1);
  if (!apart.includes(1)) return "";
  const drawn = values.reduce((sum, value) => sum + !Number.isNaN(value), 0);
  const share = figure((100 * apart.reduce((sum, one) => sum + one)) / drawn, 2);
  return `${share}% at float32's resolution (to rank them, use precision = "float64")`;
}

function wrapped(text, room, style) {
  ruler.font = `${style.font} ${FONT}`;
  const lines = [];
  for (const word of text.split(" ")) {
    const longer = `${lines.at(-1)} ${word}`;
    if (lines.length && ruler.measureText(longer).width <= room) lines[lines.length - 1] = longer;
    else lines.push(word);
  }
  return lines.map((line) => ({ text: line.trim(), ...style, room }));
}

// The lines of the title and the caption, in a figure of this width. `frame` may be null.
export function headingOf(frame, study, width) {
  const room = width - (isNarrow(width) ? 0 : MOST_INDENT) - 8;
  const lines = [
    ...wrapped(frame?.title ?? "", room, { font: "600 15px" }),
    ...wrapped(frame ? captionOf(frame, study) : "", room, { font: "12px", colour: QUIET }),
  ];
  return { lines, height: 14 + 18 * lines.length };
}

export const failureWarning = (failed) =>
  `The maps leave out ${counted(failed, "run")} that failed, which may bias them.`;

// The page has these warnings above the figure, so a saved picture has them below it.
export function footingOf({ warning, failed }, width) {
  const text = [warning, failed > 0 && failureWarning(failed)].filter(Boolean).join(" ");
  const lines = text ? wrapped(`Warning: ${text}`, width - 16, { font: "12px" }) : [];
  return { lines, height: text ? 10 + 18 * lines.length : 0 };
}

export function drawFooting(context, { lines }, top) {
  lines.forEach((line, i) => write(context, line.text, 8, top + 14 + 18 * i, line));
}

const widthOfFigure = (context) => context.canvas.width / context.getTransform().a;

export function drawFigure(context, frame, camera, study) {
  const { left, top, width, height } = camera.box;
  context.fillStyle = "#fff";
  context.fillRect(0, 0, context.canvas.width, context.canvas.height);
  const narrow = isNarrow(widthOfFigure(context));
  const indent = narrow ? 4 : Math.min(left, MOST_INDENT);
  headingOf(frame, study, widthOfFigure(context)).lines.forEach((line, i, { length }) =>
    write(context, line.text, indent, top + 3 - 18 * (length - i), line),
  );

  context.save();
  context.beginPath();
  context.rect(left, top, width, height);
  context.clip();
  for (const picture of frame.pictures) drawPicture(context, picture, camera);
  if (frame.runs > 0) drawMarks(context, frame, camera);
  context.restore();

  if (frame.runs === 0) {
    const text =
      frame.leftOut.size > 0 ? "Every run is left out." : "No run has been acknowledged yet.";
    write(context, text, left + width / 2, top + height / 2, { align: "center", colour: QUIET });
  }
  drawAxes(context, frame.plane.axes, camera);
  (frame.scale.names ? drawNames : drawColourBar)(context, frame, camera.box, narrow);
}

function write(
  context,
  text,
  x,
  y,
  { align = "left", colour = INK, font = "12px", turn = 0, room } = {},
) {
  context.save();
  context.translate(x, y);
  context.rotate(turn);
  Object.assign(context, { font: `${font} ${FONT}`, fillStyle: colour });
  Object.assign(context, { textAlign: align, textBaseline: "middle" });
  context.fillText(text, 0, 0, room);
  context.restore();
}

// How wide the widest of some ticks' labels is.
function widthOf(context, values) {
  context.font = `11px ${FONT}`;
  return Math.max(...values.map((value) => context.measureText(exactly(value)).width), 20);
}

function stroke(context, points, colour = QUIET, width = 1) {
  context.beginPath();
  for (const point of points) context.lineTo(...point);
  Object.assign(context, { strokeStyle: colour, lineWidth: width });
  context.stroke();
}

function drawPicture(context, { patch, canvas }, camera) {
  const [left, bottom] = camera.toPixel(patch.extent.map(([low]) => low));
  const [right, top] = camera.toPixel(patch.extent.map(([, high]) => high));
  context.save();
  context.translate(left, bottom);
  context.scale((right - left) / patch.width, (top - bottom) / patch.height);
  context.fillStyle = "#fff";
  context.fillRect(0, 0, patch.width, patch.height);
  context.imageSmoothingEnabled = false; // every pixel has the colour of a real cell
  context.drawImage(canvas, 0, 0);
  context.restore();
}

// The chosen cell; and the chosen timestep, on a plane that shows them all.
function drawMarks(context, { plane, choice, pictures }, camera) {
  const { left, width } = camera.box;
  if (plane.showsTime) {
    const [, y] = camera.toPixel([0, middleOf(plane.axes[1], choice.step)]);
    const line = [left, left + width].map((x) => [x, y]);
    stroke(context, line, "#fffb", 3);
    stroke(context, line, INK);
  }
  const place = choice.cell !== null && plane.locate(choice, pictures.at(-1).patch);
  if (!place) return;
  context.beginPath();
  context.arc(...camera.toPixel(place), 6, 0, 2 * Math.PI);
  Object.assign(context, { strokeStyle: "#fff", lineWidth: 4.5 }).stroke();
  Object.assign(context, { strokeStyle: "#d9480f", lineWidth: 2 }).stroke();
}

function drawAxes(context, [across, up], camera) {
  const { left, top, width, height } = camera.box;
  const bottom = top + height;
  Object.assign(context, { strokeStyle: QUIET, lineWidth: 1 });
  context.strokeRect(left - 0.5, top - 0.5, width + 1, height + 1);
  const ticksAlong = ({ zero = 0, whole }, extent, most) =>
    ticks(...extent.map((end) => end - zero), most, whole ? 1 : 0);
  for (const tick of ticksAlong(across, camera.extent[0], width / 70)) {
    const [x] = camera.toPixel([tick + (across.zero ?? 0), 0]);
    stroke(
      context,
      [0, 5].map((length) => [x, bottom + length]),
    );
    write(context, exactly(tick), x, bottom + 14, { align: "center", font: "11px" });
  }
  const heights = ticksAlong(up, camera.extent[1], height / 45);
  for (const tick of heights) {
    const [, y] = camera.toPixel([0, tick + (up.zero ?? 0)]);
    stroke(
      context,
      [0, 5].map((length) => [left - length, y]),
    );
    write(context, exactly(tick), left - 8, y, { align: "right", font: "11px" });
  }
  const [acrossLabel, upLabel] = [across, up].map(({ name, units }) => axisLabel(name, units));
  write(context, acrossLabel, left + width / 2, bottom + 32, { align: "center" });
  const labelLeft = Math.max(left - 22 - widthOf(context, heights), 8);
  write(context, upLabel, labelLeft, top + height / 2, { align: "center", turn: -Math.PI / 2 });
}

// Where the colour bar goes: `at(share of its length, pixels across it)`, and where swatches follow.
function placeBar(box, narrow, swatches) {
  if (narrow) {
    const [left, top, length] = [30, box.top + box.height + 52, 2 * box.left + box.width - 110];
    const at = (share, across) => [left + share * length, top + across];
    return { length, at, after: [left, top + 56] };
  }
  const height = Math.max(box.height, BAR.shortest);
  const [left, top] = [box.left + box.width + BAR.gap, box.top + BAR.tip];
  const length = height - BAR.tip - BAR.width - swatches * BAR.swatchPitch;
  const at = (share, across) => [left + across, top + (1 - share) * length];
  return { length, at, after: [left, top + length + BAR.swatchPitch] };
}

// [name, colour, whether the map has any] for each kind of cell that it may have.
const swatchesOfKinds = ({ scale, pictures, field }) =>
  ["zero", ...Object.keys(scale.kinds)].map((kind) => [
    kindName(kind, field),
    KIND_COLOURS[kind],
    pictures.some(({ present }) => present[KIND[kind]]),
  ]);

// An end is pointed if the map has values beyond it.
function drawColourBar(context, frame, box, narrow) {
  const { scale, pictures, field } = frame;
  const has = (what) => pictures.some((picture) => picture[what]);
  const swatches = swatchesOfKinds(frame);
  if (field.never || scale.infinity)
    swatches.push([scale.infinity ?? "never", NEVER_COLOUR, has("nevers")]);
  const { length, at, after } = placeBar(box, narrow, swatches.length);
  const shades = PALETTES[scale.palette];
  const gradient = context.createLinearGradient(...at(0, 0), ...at(1, 0));
  shades.forEach((rgb, i) => gradient.addColorStop(i / (shades.length - 1), `rgb(${rgb})`));
  const [tip, middle] = [BAR.tip / length, BAR.width / 2];
  const upperEnd = [at(1, 0), at(1 + tip * has("above"), middle), at(1, BAR.width)];
  const lowerEnd = [at(0, BAR.width), at(-tip * has("below"), middle), at(0, 0)];
  stroke(context, [...upperEnd, ...lowerEnd, upperEnd[0]]);
  Object.assign(context, { fillStyle: gradient }).fill();

  const [low, high] = scale.range;
  const levels = ticks(low, high, Math.max(length / (narrow ? 50 : 36), 5));
  for (const tick of levels) {
    const beside = (gap) => at((tick - low) / (high - low), BAR.width + gap);
    stroke(context, [0, 4].map(beside));
    const align = narrow ? "center" : "left";
    write(context, exactly(tick), ...beside(narrow ? 12 : 7), { font: "11px", align });
  }
  const gap = narrow ? 29 : 21 + widthOf(context, levels);
  const style = { align: "center", turn: narrow ? 0 : -Math.PI / 2, room: length + 60 };
  write(context, axisLabel(scale.name, scale.units), ...at(0.5, BAR.width + gap), style);

  const shown = swatches.filter(([, , isPresent]) => isPresent);
  drawSwatches(context, shown, after, narrow ? Math.max(swatches.length, 2) : 1);
}

function drawNames(context, frame, box, narrow) {
  const { scale } = frame;
  const swatches = scale.names.map((name, i) => [name, PALETTES[scale.palette][i]]);
  swatches.push(["none", [255, 255, 255]], ...swatchesOfKinds(frame));
  const corner = narrow
    ? [4, box.top + box.height + 48]
    : [box.left + box.width + BAR.gap, box.top];
  drawSwatches(context, swatches, corner, narrow ? Math.ceil(swatches.length / 4) : 1);
}

function drawSwatches(context, swatches, [left, top], columns) {
  const pitch = (widthOfFigure(context) - left) / columns;
  swatches.forEach(([name, colour], i) => {
    const [x, y] = [left + (i % columns) * pitch, top + Math.floor(i / columns) * BAR.swatchPitch];
    const swatch = [x, y, BAR.width, BAR.width];
    context.strokeRect(...swatch);
    Object.assign(context, { fillStyle: `rgb(${colour})` }).fillRect(...swatch);
    const style = { font: "11px", room: pitch - BAR.width - 7 };
    write(context, name, x + BAR.width + 7, y + BAR.width / 2, style);
  });
}
