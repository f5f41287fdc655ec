// Keeps a frame coming: at once when the viewer wants another, and at a pace that spares the ranks
// when only the epoch has moved on. One frame is loaded at a time.
import { sleep } from "./sleep.js";

const LEAST_REST_MS = 500;
const REST_PER_LOAD = 3; // so following the study keeps a request open a quarter of the time
const RETRY_MS = 1000;
const OVERTAKE_AFTER_MS = 2000;
const TIMEOUT_MS = 300_000;

export class FrameLoader {
  problem = ""; // why the last load failed, if it did
  #wanted = true;
  #wake = () => {};
  #loading = null;

  // Says that the frame on screen is no longer the one that is wanted.
  refresh() {
    this.#wanted = true;
    if (this.busyMs > OVERTAKE_AFTER_MS) this.#loading.control.abort();
    this.#wake();
  }

  get busyMs() {
    return this.#loading ? performance.now() - this.#loading.since : 0;
  }

  get settled() {
    return !this.#wanted && !this.#loading;
  }

  // `load(signal)` loads and shows a frame. `behind()` says whether there is a newer epoch to show.
  async run(load, behind) {
    for (;;) {
      const due = this.#wanted || (behind() && !document.hidden);
      const rest = due ? await this.#attempt(load) : LEAST_REST_MS / 2;
      if (this.#wanted && !this.problem) continue;
      await Promise.race([sleep(rest), new Promise((resolve) => (this.#wake = resolve))]);
    }
  }

  // Returns how long to rest.
  async #attempt(load) {
    const control = new AbortController();
    this.#wanted = false;
    this.#loading = { since: performance.now(), control };
    try {
      await load(AbortSignal.any([control.signal, AbortSignal.timeout(TIMEOUT_MS)]));
      this.problem = "";
      return Math.max(LEAST_REST_MS, REST_PER_LOAD * this.busyMs);
    } catch (error) {
      this.problem = control.signal.aborted ? "" : error.message;
      this.#wanted = true;
      return RETRY_MS;
    } finally {
      control.abort();
      this.#loading = null;
    }
  }
}
