// The earlier epochs that the page can compare with or stay on, and the pins that keep them.
import { Refusal } from "./api.js";

const SHARES_OFFERED = [0.1, 0.25, 0.5, 0.75, 0.9];

export class History {
  #api;
  #runs = [0]; // at each epoch
  #oldestKept = 0; // as far as is known

  constructor(api) {
    this.#api = api;
  }

  async update() {
    const known = this.#runs;
    const all = known.concat((await this.#api.json("epochs", { first: known.length })).runs);
    if (all.length > this.#runs.length) this.#runs = all;
  }

  runsAt(epoch) {
    return this.#runs[epoch];
  }

  // The first epoch that has `share` of the runs in `epoch`, and may still be kept.
  before(epoch, share) {
    const wanted = share * (this.#runs[epoch] ?? this.#runs.at(-1));
    const first = this.#runs.findIndex((runs) => runs >= wanted);
    return Math.min(Math.max(first, this.#oldestKept), epoch);
  }

  offered(epoch, chosen) {
    const epochs = [...SHARES_OFFERED, 1].map((share) => this.before(epoch, share));
    return [...new Set([...epochs, chosen ?? epochs[0]])].sort((a, b) => a - b);
  }

  // Notes that `epoch` has been let go, and returns a later one to try.
  lose(epoch, newest) {
    return (this.#oldestKept = Math.ceil((epoch + newest) / 2));
  }

  // Keeps the epochs for another 30 s.
  pin(epochs) {
    return Promise.all(
      epochs.map((epoch) => this.#api.json("snapshot", { epoch, brief: true, manifest: "digest" })),
    );
  }
}

export const isExpiry = (error) => error instanceof Refusal && error.status === 410;
