// Follows the study's status, and turns to another coordinator when one stops answering.
import { Refusal, sleep } from "./api.js";

const PERIOD_MS = 1000;
const RETRY_MS = 400;
const TIMEOUT_MS = 7000; // a standby waits 5 s for a silent leader before it answers for itself

export class Monitor {
  status = null; // the last answer
  served = null; // the last answer that came from a leader
  servedAt = null; // a Date
  refusal = ""; // what a coordinator said in place of a status
  #failures = 0;
  #askedAt = 0;
  #reached = new Set(); // the origins that answered when they were last asked

  // One failure is only a change of coordinator.
  get disconnected() {
    return this.#failures > 1;
  }

  get unansweredMs() {
    return this.#askedAt && performance.now() - this.#askedAt;
  }

  async run(api, onStatus) {
    for (;;) {
      const answered = await this.#ask(api);
      if (answered) onStatus();
      await sleep(answered ? PERIOD_MS : RETRY_MS);
    }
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
