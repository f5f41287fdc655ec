// Small line charts, as SVG.
import { svg } from "../dom.js";
import { exactly, ticks } from "../numbers.js";

const WIDTH = 370;
const MARGIN = { right: 12, top: 22, bottom: 32 };

function logTicks(low, high) {
  const decades = ticks(Math.floor(Math.log10(low)), Math.ceil(Math.log10(high)), 8, 1);
  const factors = high / low > 300 ? [1] : high / low > 30 ? [1, 3] : [1, 2, 5];
  const all = decades.flatMap((decade) => factors.map((factor) => factor * 10 ** decade));
  return all.filter((tick) => tick >= low && tick <= high);
}

// Maps an axis, {range, label, log, whole}, to the pixels from `from` to `to`.
function scaleOf({ range, log, whole }, from, to) {
  const warp = log ? Math.log : (value) => value;
  const [low, high] = range.map(warp);
  return {
    at: (value) => (from + ((warp(value) - low) / (high - low)) * (to - from)).toFixed(1),
    ticks: log ? logTicks(...range) : ticks(...range, 6, whole ? 1 : 0),
  };
}

export class Chart {
  #x;
  #y;
  #bottom;
  #legendEnd = WIDTH - MARGIN.right;

  constructor(height, xAxis, yAxis) {
    const widest = Math.max(...scaleOf(xAxis, 0, 1).ticks.map((tick) => exactly(tick).length));
    const right = WIDTH - Math.max(MARGIN.right, 3.5 * widest);
    const bottom = (this.#bottom = height - MARGIN.bottom);
    this.#y = scaleOf(yAxis, bottom, MARGIN.top);
    const left = 12 + 7 * Math.max(...this.#y.ticks.map((tick) => exactly(tick).length), 4);
    this.#x = scaleOf(xAxis, left, right);
    this.element = svg("svg", { class: "chart", viewBox: `0 0 ${WIDTH} ${height}` });
    for (const tick of this.#x.ticks) {
      const x = this.#x.at(tick);
      this.#add("path", { class: "rule", d: `M${x} ${MARGIN.top}V${bottom}` });
      this.#write(exactly(tick), x, bottom + 14, "middle");
    }
    for (const tick of this.#y.ticks) {
      const y = this.#y.at(tick);
      this.#add("path", { class: "rule", d: `M${left} ${y}H${right}` });
      this.#write(exactly(tick), left - 6, Number(y) + 4, "end");
    }
    this.#write(xAxis.label, (left + right) / 2, height - 3, "middle");
    this.#write(yAxis.label, 0, 11, "start");
  }

  // `points` are [x, y] pairs, and `style` is a list of the style sheet's classes.
  path(points, style) {
    const places = points.map(([x, y]) => `${this.#x.at(x)} ${this.#y.at(y)}`);
    if (places.length) this.#add("path", { class: style, d: `M${places[0]}L${places.join(" ")}` });
  }

  cursor(x) {
    this.#add("path", { class: "cursor", d: `M${this.#x.at(x)} ${MARGIN.top}V${this.#bottom}` });
  }

  // Adds to the legend, from the right. A band that lies on others is drawn `layers` times.
  key(label, style, layers = 1) {
    const left = (this.#legendEnd -= 5.6 * label.length + 32) + 12;
    const shape = style === "band" ? `M${left} 2h12v10h-12` : `M${left} 7h12`;
    for (let i = 0; i < layers; ++i) this.#add("path", { class: style, d: shape });
    this.#write(label, left + 16, 11, "start");
  }

  #add(...description) {
    this.element.append(svg(...description));
  }

  #write(text, x, y, anchor) {
    this.#add("text", { x, y, "text-anchor": anchor }, text);
  }
}
