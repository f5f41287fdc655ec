// The automatic ends of the colour bar. They are kept for one `purpose`, a text that says what is
// shown, so that a colour means the same at every step. They depend on when and where the viewer
// has looked, so a link carries them, as `bar`.
import { crc32 } from "./manifests.js";
import { extremes } from "./scales.js";

const digestOf = (text) => [...text].reduce((sum, one) => crc32(sum, one.codePointAt(0)), 0) >>> 0;

function endsOf(readings) {
  const ends = readings.map(({ values, apart }) => extremes(values.filter((_, i) => !apart[i])));
  return extremes(Float64Array.from(ends.flat()));
}

export class ColourRange {
  ends;
  #purpose = null;
  #step; // the last at which the screen was looked at
  #followed;

  // The ends, and a digest of their purpose; or null.
  get bar() {
    return this.#purpose && [...this.ends, digestOf(this.#purpose)];
  }

  // Whether there are ends for this purpose, which may be those of the choice's link.
  serves(purpose, { bar, step }) {
    const [low, high, digest] = bar ?? [];
    if (
      bar !== this.#followed &&
      digest === digestOf(purpose) &&
      isFinite(high - low) &&
      low < high
    )
      [this.ends, this.#purpose, this.#step, this.#followed] = [[low, high], purpose, step, bar];
    return purpose === this.#purpose;
  }

  // `purpose` is null if the ends are not to be kept.
  choose(purpose, quantity, readings, step) {
    [this.ends, this.#purpose, this.#step] = [quantity.range(...endsOf(readings)), purpose, step];
  }

  // To take in what is on screen, when the viewer has turned to another step.
  widen(quantity, reading, step) {
    if (step === this.#step) return;
    const [[low, high], [least, most]] = [this.ends, endsOf([reading])];
    if (least < low || most > high)
      this.ends = quantity.range(Math.min(low, least), Math.max(high, most));
    this.#step = step;
  }
}
