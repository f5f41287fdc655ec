// Which part of a plane is on screen. Pairs are [across, up]; pixels count down from the top left.
import { clamp } from "../numbers.js";

// The colour bar is on the right; or below, where there is no width to spare.
const WIDE = { left: 84, right: 116, bottom: 44 };
const NARROW = { left: 66, right: 24, bottom: 130 };
export const isNarrow = (width) => width < 560;
const THINNEST = 0.3; // of the room, however long and thin the plane is
const MOST_ZOOM = 1e6;

export class Camera {
  box = { left: 0, top: 0, width: 1, height: 1 }; // the plot, in pixels
  #bounds = [];
  #fitted; // pixels for each unit, when the whole plane is shown
  #zoom;
  #centre;

  // Keeps the view, unless the plane has other bounds than the last.
  frame({ bounds, toScale, stretched }, exaggeration, width, height, headroom) {
    const margin = isNarrow(width) ? NARROW : WIDE;
    const spans = bounds.map(([low, high]) => high - low);
    const room = [width - margin.left - margin.right, height - headroom - margin.bottom].map(
      (pixels) => Math.max(pixels, 40),
    );
    const factors = [1, stretched || !toScale ? 1 : exaggeration];
    const filling = spans.map((span, axis) => room[axis] / (span * factors[axis]));
    this.#fitted = toScale ? factors.map((factor) => factor * Math.min(...filling)) : filling;
    const size = spans.map((span, axis) =>
      Math.max(span * this.#fitted[axis], THINNEST * room[axis]),
    );
    this.box = {
      left: Math.round(margin.left + (room[0] - size[0]) / 2),
      top: Math.round(headroom + (room[1] - size[1]) / 2),
      width: size[0],
      height: size[1],
    };
    const same = String(bounds) === String(this.#bounds);
    this.#bounds = bounds;
    if (same) this.#lookAt(this.#centre);
    else this.fit();
  }

  fit() {
    this.place = { zoom: 1, across: 0, up: 0 };
  }

  // The zoom, and what is in the middle.
  get place() {
    const [across, up] = this.#centre;
    return { zoom: this.#zoom, across, up };
  }

  set place({ zoom, across, up }) {
    this.#zoom = clamp(zoom, 1, MOST_ZOOM);
    this.#lookAt([across, up]);
  }

  pan(right, down) {
    const [across, up] = this.#centre;
    this.#lookAt([across - right / this.#scale(0), up + down / this.#scale(1)]);
  }

  // Leaves in place what is under `pixel`.
  zoom(factor, pixel = this.toPixel(this.#centre)) {
    const before = this.toPlace(pixel);
    this.#zoom = clamp(this.#zoom * factor, 1, MOST_ZOOM);
    const after = this.toPlace(pixel);
    this.#lookAt(this.#centre.map((centre, axis) => centre + before[axis] - after[axis]));
  }

  // [low, high] along each axis.
  get extent() {
    return this.#centre.map((centre, axis) => [
      centre - this.#reach(axis),
      centre + this.#reach(axis),
    ]);
  }

  // What a plane needs to choose its patches.
  get view() {
    const pixels = [this.box.width, this.box.height].map(
      (size) => size * Math.min(devicePixelRatio, 1.5),
    );
    return { extent: this.extent, pixels, zoomed: this.#zoom > 1 };
  }

  toPixel([across, up]) {
    const { left, top, width, height } = this.box;
    return [
      left + width / 2 + (across - this.#centre[0]) * this.#scale(0),
      top + height / 2 - (up - this.#centre[1]) * this.#scale(1),
    ];
  }

  toPlace([x, y]) {
    const [middleX, middleY] = this.toPixel(this.#centre);
    const [across, up] = this.#centre;
    return [across + (x - middleX) / this.#scale(0), up - (y - middleY) / this.#scale(1)];
  }

  sees([x, y]) {
    const { left, top, width, height } = this.box;
    return x >= left && x <= left + width && y >= top && y <= top + height;
  }

  #scale(axis) {
    return this.#fitted[axis] * this.#zoom;
  }

  #reach(axis) {
    return [this.box.width, this.box.height][axis] / 2 / this.#scale(axis);
  }

  #lookAt(place) {
    this.#centre = this.#bounds.map(([low, high], axis) => {
      const reach = Math.min(this.#reach(axis), (high - low) / 2);
      return clamp(place[axis], low + reach, high - reach);
    });
  }
}
