// The map on the page: it shows a frame, and follows the pointer. Panning and zooming
// move the pictures that it has at once; finer ones are asked for when the hand rests.
import { hasDryMark } from "../data/fields.js";
import { byId, download, fileStem, sharpContext } from "../dom.js";
import { clamp, digitsFor, figure, lowerBound, upperBound, withUnits } from "../numbers.js";
import { Camera } from "./camera.js";
import { captionOf, drawFigure, drawFooting, footingOf, headingOf, kindName } from "./figure.js";
import { readAt } from "./paint.js";

const REST_MS = 90;
const CLICK_SLACK_PX = 4;
const SAVED_DENSITY = 3;

export class MapView {
  #canvas = byId("map");
  #camera = new Camera();
  #study;
  #handlers;
  #frame = null;
  #begunAt = null; // the view of the last link that the camera has followed
  #pointer = null;
  #resting;
  #drawing;

  // `handlers` are onMoved() and onPicked({cell, step}), where only some planes give a step.
  constructor(study, handlers) {
    this.#study = study;
    this.#handlers = handlers;
    new ResizeObserver(() => this.#move(() => this.#aim(this.#camera, this.#frame))).observe(
      this.#canvas,
    );
    this.#followPointer();
    byId("zoom-in").onclick = () => this.#move((camera) => camera.zoom(2));
    byId("zoom-out").onclick = () => this.#move((camera) => camera.zoom(0.5));
    byId("fit").onclick = () => this.#move((camera) => camera.fit());
    byId("save").onclick = () => this.#frame && this.#save();
  }

  // The view that `plane` will have when it is shown.
  viewOf(plane, choice) {
    const same = String(plane.bounds) === String(this.#frame?.plane.bounds);
    return this.#aim(same ? this.#camera : new Camera(), { plane, choice }).view;
  }

  // Where the camera is, or will be once `choice` is shown.
  placeFor({ view }) {
    return view === this.#begunAt ? this.#camera.place : view;
  }

  show(frame) {
    this.#frame = frame;
    this.#aim(this.#camera, frame);
    this.#begunAt = frame.choice.view;
    this.#canvas.ariaLabel = `${frame.title}. ${captionOf(frame, this.#study)}`;
    this.#draw();
  }

  get #size() {
    return [this.#canvas.clientWidth, this.#canvas.clientHeight];
  }

  #aim(camera, { plane, choice }) {
    const { height } = headingOf(this.#frame, this.#study, this.#size[0]);
    camera.frame(plane, choice.exaggeration, ...this.#size, height);
    if (choice.view !== this.#begunAt) camera.place = choice.view;
    return camera;
  }

  #draw() {
    cancelAnimationFrame(this.#drawing);
    drawFigure(sharpContext(this.#canvas, ...this.#size), this.#frame, this.#camera, this.#study);
    this.#showReadout();
  }

  #move(change) {
    if (!this.#frame) return;
    change(this.#camera);
    cancelAnimationFrame(this.#drawing);
    this.#drawing = requestAnimationFrame(() => this.#draw());
    clearTimeout(this.#resting);
    this.#resting = setTimeout(this.#handlers.onMoved, REST_MS);
  }

  #followPointer() {
    const canvas = this.#canvas;
    const pixelOf = (event) => [event.offsetX, event.offsetY];
    let travelled = null; // since the button went down
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      [this.#pointer, travelled] = [pixelOf(event), 0];
    };
    canvas.onpointermove = (event) => {
      const last = this.#pointer;
      this.#pointer = pixelOf(event);
      if (travelled === null) return this.#showReadout();
      const shift = this.#pointer.map((now, axis) => now - last[axis]);
      travelled += Math.hypot(...shift);
      this.#move((camera) => camera.pan(...shift));
    };
    canvas.onpointerup = () => {
      const reading = travelled !== null && travelled < CLICK_SLACK_PX && this.#underPointer();
      if (reading) this.#handlers.onPicked(reading);
      travelled = null;
    };
    // A finger leaves as soon as it is lifted, so its readout stays until the next touch.
    canvas.onpointerleave = ({ pointerType }) => {
      travelled = null;
      if (pointerType !== "touch") this.#pointer = null;
      this.#showReadout();
    };
    canvas.onwheel = (event) => {
      if (!this.#camera.sees(pixelOf(event))) return;
      event.preventDefault();
      const pixels = event.deltaY * (event.deltaMode === event.DOM_DELTA_PIXEL ? 1 : 30);
      this.#move((camera) => camera.zoom(2 ** (-pixels / 300), pixelOf(event)));
    };
  }

  #underPointer() {
    if (!this.#frame?.runs || !this.#pointer || !this.#camera.sees(this.#pointer)) return null;
    return readAt(this.#frame.pictures, this.#camera.toPlace(this.#pointer));
  }

  #showReadout() {
    const readout = byId("readout");
    const reading = this.#underPointer();
    readout.hidden = !reading;
    if (!reading) return;
    const step = "step" in reading ? `, step ${reading.step}` : "";
    readout.textContent = `${describe(reading, this.#frame)}\n${this.#frame.noun} ${reading.cell}${step}`;
    [readout.style.left, readout.style.top] = this.#pointer.map((pixels) => `${pixels}px`);
    const [[x], half] = [this.#pointer, readout.offsetWidth / 2];
    readout.style.marginLeft = `${clamp(x, half, this.#size[0] - half) - x}px`;
  }

  #save() {
    const canvas = document.createElement("canvas");
    const [width, height] = this.#size;
    const footing = footingOf(this.#frame, width);
    const context = sharpContext(canvas, width, height + footing.height, SAVED_DENSITY);
    drawFigure(context, this.#frame, this.#camera, this.#study);
    drawFooting(context, footing, height);
    const { choice, field, quantity, epoch } = this.#frame;
    const parts = [choice.quantity, ...quantity.needs.map((need) => choice[need])];
    const shows = parts.slice(choice.quantity === "percentile" ? 1 : 0).join("-");
    const name = `${fileStem(this.#study, choice, field)}-${choice.field}-${shows}-step${choice.step}-epoch${epoch}.png`;
    canvas.toBlob((blob) => download(name, blob));
  }
}

// What the readout says of a cell's value.
function describe(reading, frame) {
  const { scale, field, quantity } = frame;
  const name = reading.kind !== "ordinary" && kindName(reading.kind, field);
  const meaning = scale.kinds[reading.kind]?.(frame);
  if (meaning) return `${name}\n${meaning}`;
  if (name && hasDryMark(field) && Number.isNaN(reading.value)) return name;
  if (quantity.ofRuns && reading.value === Infinity) return "never";
  if (quantity.ofRuns && !Number.isNaN(reading.value))
    return `run ${reading.layers[0][reading.pixel]}`;
  const isLower = quantity.isLowerBound ?? (quantity.option === "rates" && field.low_is_worse);
  const bound = isLower ? lowerBound : upperBound;
  const isNever = field.never && reading.layers.every((one) => one[reading.pixel] === Infinity);
  const isInUnits = !quantity.units && !quantity.legend;
  const digits = isInUnits ? digitsFor(field, ...scale.range) : 5;
  const value = scale.names
    ? (scale.names[reading.value] ?? "none")
    : (reading.value === Infinity && !isNever && scale.infinity) ||
      (reading.value === -Infinity && quantity.minusInfinity) ||
      withUnits((quantity.isBound ? bound : figure)(reading.value, digits), scale.units);
  return [
    name ? `${value} (${name})` : value,
    reading.apart && "known to float32's seven digits, but not its rank",
    !name && quantity.remark?.(reading.pixel, reading.layers),
  ]
    .filter(Boolean)
    .join("\n");
}
