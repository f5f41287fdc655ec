// Draws a frame as a figure that stands by itself: title, map, axes, colour bar and provenance.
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
import { NEVER_COLOUR, PALETTES, ZERO_COLOUR } from "./palettes.js";

const INK = "#1c2733";
const QUIET = "#5d6b7a";
const FONT = getComputedStyle(document.documentElement).fontFamily;
const BAR = { gap: 18, width: 14, tip: 9, swatchPitch: 20 };

export function captionOf(frame, study) {
  const { plane, choice, field } = frame;
  const when = plane.showsTime ? "" : describeStep(field, choice.step);
  const { exaggeration, cutoff } = choice;
  const stretch = plane.toScale && exaggeration !== 1 && `vertical × ${exaggeration}`;
  const cut = cutoff !== null && `${zeroName(field)} up to ${withUnits(cutoff, field.units)}`;
  const basis = `${counted(frame.runs, "run")} of ${study.name}, epoch ${frame.epoch}`;
  const sampled = frame.pictures.at(-1).patch.sampling;
  const parts = [when, plane.caption, stretch, cut, basis, sampled, apartNote(frame)];
  return parts.filter(Boolean).join("  ·  ");
}

function apartNote({ pictures }) {
  const { values, apart } = pictures.at(-1);
  if (!apart.includes(1)) return "";
  const drawn = values.reduce((sum, value) => sum + !Number.isNaN(value), 0);
  const share = figure((100 * apart.reduce((sum, one) => sum + one)) / drawn, 2);
  return `${share}% at float32's resolution (to rank them, use precision = "float64")`;
}

export function drawFigure(context, frame, camera, study) {
  const { left, top, width, height } = camera.box;
  context.fillStyle = "#fff";
  context.fillRect(0, 0, context.canvas.width, context.canvas.height);
  const indent = Math.min(left, 120);
  const room = context.canvas.width / context.getTransform().a - indent;
  write(context, frame.title, indent, top - 34, { font: "600 15px" });
  write(context, captionOf(frame, study), indent, top - 15, { colour: QUIET, room });

  context.save();
  context.beginPath();
  context.rect(left, top, width, height);
  context.clip();
  for (const picture of frame.pictures) drawPicture(context, picture, camera);
  if (frame.runs > 0) drawMarks(context, frame, camera);
  context.restore();

  if (frame.runs === 0) {
    const text = "No run has been acknowledged yet.";
    write(context, text, left + width / 2, top + height / 2, { align: "center", colour: QUIET });
  }
  drawAxes(context, frame.plane.axes, camera);
  (frame.scale.names ? drawNames : drawColourBar)(context, frame, camera.box);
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

// An end is pointed if the map has values beyond it.
function drawColourBar(context, { scale, pictures, field }, box) {
  const has = (what) => pictures.some((picture) => picture[what]);
  const left = box.left + box.width + BAR.gap;
  const right = left + BAR.width;
  const top = box.top + BAR.tip;
  const swatches = [
    ["zeros", zeroName(field), ZERO_COLOUR],
    ["nevers", scale.infinity ?? "never", NEVER_COLOUR],
  ].slice(0, field.never || scale.infinity ? 2 : 1);
  const bottom = box.top + box.height - BAR.width - swatches.length * BAR.swatchPitch;
  const shades = PALETTES[scale.palette];
  const gradient = context.createLinearGradient(0, bottom, 0, top);
  shades.forEach((rgb, i) => gradient.addColorStop(i / (shades.length - 1), `rgb(${rgb})`));
  const middle = (left + right) / 2;
  const upperEnd = [
    [left, top],
    [middle, top - BAR.tip * has("above")],
    [right, top],
  ];
  const lowerEnd = [
    [right, bottom],
    [middle, bottom + BAR.tip * has("below")],
    [left, bottom],
  ];
  stroke(context, [...upperEnd, ...lowerEnd, upperEnd[0]]);
  Object.assign(context, { fillStyle: gradient }).fill();

  const [low, high] = scale.range;
  const levels = ticks(low, high, (bottom - top) / 36);
  for (const tick of levels) {
    const y = bottom - ((tick - low) / (high - low)) * (bottom - top);
    stroke(
      context,
      [0, 4].map((length) => [right + length, y]),
    );
    write(context, exactly(tick), right + 7, y, { font: "11px" });
  }
  const label = axisLabel(scale.name, scale.units);
  const labelLeft = right + 21 + widthOf(context, levels);
  write(context, label, labelLeft, (top + bottom) / 2, { align: "center", turn: -Math.PI / 2 });

  const shown = swatches.filter(([what]) => has(what)).map((swatch) => swatch.slice(1));
  drawSwatches(context, shown, left, bottom + BAR.swatchPitch);
}

function drawNames(context, { scale, field }, box) {
  const swatches = scale.names.map((name, i) => [name, PALETTES[scale.palette][i]]);
  swatches.push(["none", [255, 255, 255]], [zeroName(field), ZERO_COLOUR]);
  drawSwatches(context, swatches, box.left + box.width + BAR.gap, box.top);
}

function drawSwatches(context, swatches, left, top) {
  const textLeft = left + BAR.width + 7;
  const room = context.canvas.width / context.getTransform().a - textLeft;
  swatches.forEach(([name, colour], i) => {
    const swatch = [left, top + i * BAR.swatchPitch, BAR.width, BAR.width];
    context.strokeRect(...swatch);
    Object.assign(context, { fillStyle: `rgb(${colour})` }).fillRect(...swatch);
    write(context, name, textLeft, swatch[1] + BAR.width / 2, { font: "11px", room });
  });
}
