// Follows the study's status, and turns to another coordinator when one stops answering.
import { Refusal } from "./api.js";
import { sleep } from "./sleep.js";

const PERIOD_MS = 1000;
const RETRY_MS = 400;
const TIMEOUT_MS = 7000; // a standby waits 5 s for a silent leader before it answers for itself
const SILENCE_MS = 4000;

export class Monitor {
  status = null; // the last answer
  served = null; // the last answer that came from a leader
  servedAt = null; // a Date
  refusal = ""; // what a coordinator said in place of a status
  #activeAt = null; // when runs were last seen to go on, or to be held up by the servers
  #firstAt = performance.now();
  #failures = 0;
  #askedAt = 0;
  #reached = new Set(); // the origins that answered when they were last asked

  // One failure is only a change of coordinator.
  get disconnected() {
    return this.#failures > 1;
  }

  get silent() {
    return this.#askedAt > 0 && performance.now() - this.#askedAt > SILENCE_MS;
  }

  // Quorra's launcher starts the next run at once. Runs that the user starts come when they come.
  isIdle({ launches }) {
    const since = this.#activeAt ?? (launches ? -Infinity : this.#firstAt);
    return this.served.runs.running === 0 && performance.now() - since > (launches ? 3000 : 30_000);
  }

  async run(api) {
    for (;;) await sleep((await this.#ask(api)) ? PERIOD_MS : RETRY_MS);
  }

  async #ask(api) {
    this.#askedAt ||= performance.now();
    try {
      this.status = await api.json("status", {}, AbortSignal.timeout(TIMEOUT_MS));
    } catch (error) {
      this.refusal = error instanceof Refusal ? error.message : "";
      ++this.#failures;
      this.#reached.delete(api.origin);
      api.moveOn();
      return false;
    }
    this.#failures = this.#askedAt = 0;
    const { runs, waiting_for: waitingFor, committed } = this.status;
    if (waitingFor || runs?.running || committed !== (this.served ?? this.status).committed)
      this.#activeAt = performance.now();
    if (this.status.serving) [this.served, this.servedAt] = [this.status, new Date()];
    // A coordinator that is cut off from the rest knows of few of them, and may be the only one
    // that has no leader.
    const nodes = [...this.status.nodes, ...(this.served?.nodes ?? [])];
    api.learn(nodes.filter(({ url }) => url).map(({ url }) => new URL(url).origin));
    this.#reached.add(api.origin);
    if (!this.status.serving) await this.#complain(api, this.status.url);
    if (!this.status.serving && this.served) api.moveOn();
    return true;
  }

  // A standby that cannot reach the leader either will take its place.
  async #complain(api, leader) {
    if (!leader || this.#reached.has(new URL(leader).origin)) return;
    await api.json("leader", { missed: leader }, AbortSignal.timeout(PERIOD_MS)).catch(() => {});
  }
}
