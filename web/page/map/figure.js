// Draws a frame as a figure that stands by itself: title, map, axes, colour bar and provenance.
import { zeroName } from "../data/quantities.js";
import {
  axisLabel,
  counted,
  exactly,
  figure,
  middleOf,
  placeOn,
  ticks,
  timeAxis,
} from "../numbers.js";
import { PALETTES, ZERO_COLOUR } from "./palettes.js";

const INK = "#1c2733";
const QUIET = "#5d6b7a";
const FONT = getComputedStyle(document.documentElement).fontFamily;
const BAR = { gap: 18, width: 14, tip: 9, swatchRoom: 34 };

export function captionOf(frame, study) {
  const { plane, choice } = frame;
  const time = timeAxis(study);
  const when = plane.showsTime ? "" : placeOn(time, middleOf(time, choice.step));
  const basis = `${counted(frame.runs, "run")} of ${study.name}, epoch ${frame.epoch}`;
  const sampled = frame.pictures.at(-1).patch.sampling;
  return [when, plane.caption, basis, sampled, apartNote(frame)].filter(Boolean).join("  ·  ");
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
  const title = frame.title[0].toUpperCase() + frame.title.slice(1);
  write(context, title, indent, top - 34, { font: "600 15px" });
  write(context, captionOf(frame, study), indent, top - 15, { colour: QUIET });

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
  drawColourBar(context, frame, camera.box);
}

function write(
  context,
  text,
  x,
  y,
  { align = "left", colour = INK, font = "12px", turn = 0 } = {},
) {
  context.save();
  context.translate(x, y);
  context.rotate(turn);
  Object.assign(context, { font: `${font} ${FONT}`, fillStyle: colour });
  Object.assign(context, { textAlign: align, textBaseline: "middle" });
  context.fillText(text, 0, 0);
  context.restore();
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
  for (const tick of ticks(...camera.extent[0], width / 70, across.whole ? 1 : 0)) {
    const [x] = camera.toPixel([tick, 0]);
    stroke(
      context,
      [0, 5].map((length) => [x, bottom + length]),
    );
    write(context, exactly(tick), x, bottom + 14, { align: "center", font: "11px" });
  }
  for (const tick of ticks(...camera.extent[1], height / 45, up.whole ? 1 : 0)) {
    const [, y] = camera.toPixel([0, tick]);
    stroke(
      context,
      [0, 5].map((length) => [left - length, y]),
    );
    write(context, exactly(tick), left - 8, y, { align: "right", font: "11px" });
  }
  const [acrossLabel, upLabel] = [across, up].map(({ name, units }) => axisLabel(name, units));
  write(context, acrossLabel, left + width / 2, bottom + 32, { align: "center" });
  write(context, upLabel, left - 54, top + height / 2, { align: "center", turn: -Math.PI / 2 });
}

// An end is pointed if the map has values beyond it.
function drawColourBar(context, { scale, pictures, choice }, box) {
  const has = (what) => pictures.some((picture) => picture[what]);
  const left = box.left + box.width + BAR.gap;
  const right = left + BAR.width;
  const top = box.top + BAR.tip;
  const bottom = box.top + box.height - BAR.swatchRoom;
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
  for (const tick of ticks(low, high, (bottom - top) / 36)) {
    const y = bottom - ((tick - low) / (high - low)) * (bottom - top);
    stroke(
      context,
      [0, 4].map((length) => [right + length, y]),
    );
    write(context, exactly(tick), right + 7, y, { font: "11px" });
  }
  const label = axisLabel(scale.name, scale.units);
  write(context, label, right + 60, (top + bottom) / 2, { align: "center", turn: -Math.PI / 2 });

  if (!has("zeros")) return;
  const swatch = [left, box.top + box.height - BAR.width, BAR.width, BAR.width];
  context.strokeRect(...swatch);
  Object.assign(context, { fillStyle: `rgb(${ZERO_COLOUR})` }).fillRect(...swatch);
  write(context, zeroName(choice.field), right + 7, swatch[1] + BAR.width / 2, { font: "11px" });
}
