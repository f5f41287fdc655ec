// When the study is to stop, and whether its tolerances are met so far.
import { byId, fill, html, note } from "../dom.js";

export class TolerancesPanel {
  #api;
  #askedAt = null;

  constructor(api) {
    this.#api = api;
  }

  // A verdict reads every shard, so it waits until the runs have grown by a tenth, or have ended.
  async update(study, { committed, runs }) {
    if (!study.fields.some(({ tolerance }) => tolerance !== null)) return;
    const grown = this.#askedAt === null || committed > 1.1 * this.#askedAt;
    if (!grown && (runs.running > 0 || committed === this.#askedAt)) return;
    const { verdict } = await this.#api.json("tolerances");
    this.#askedAt = committed;
    fill(byId("tolerances"), html("p", {}, verdict), study.stopping ? note(study.stopping) : "");
  }
}
