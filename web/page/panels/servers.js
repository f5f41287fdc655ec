// The health of each rank, and a link to the page at each coordinator.
import { badge, byId, fill, html, table } from "../dom.js";
import { bytes, figure } from "../numbers.js";

const TONES = { up: "good", leader: "good", down: "bad", retired: "", standby: "" };
const RATE_OVER_MS = 5000;

export class ServersPanel {
  #api;
  #samples = []; // of the last few seconds: {time, folded}, with a figure for each rank's name

  constructor(api) {
    this.#api = api;
  }

  show({ nodes, serving, fully_replicated }) {
    const ranks = nodes.filter(({ role }) => role === "rank");
    const folded = new Map(ranks.map(({ name, stats }) => [name, stats.values_folded]));
    const time = performance.now();
    this.#samples = this.#samples.filter((sample) => time - sample.time < RATE_OVER_MS);
    this.#samples.push({ time, folded });

    const copies = fully_replicated ? "every shard has all its copies" : "some shards lack a copy";
    fill(byId("replication"), serving ? copies : "");
    const troubledFirst = ranks.toSorted((a, b) => (a.state === "up") - (b.state === "up"));
    const coordinators = nodes.filter(({ role }) => role === "coordinator");
    const rows = [
      ...troubledFirst.map((rank) => this.#rankRow(rank)),
      ...coordinators.map((node) => this.#coordinatorRow(node)),
    ];
    const headings = ["Node", "State", "Shards + copies", "Values/s", "Staging", "Disk"];
    fill(byId("server-list"), table(headings, rows));
  }

  #rankRow({ name, host, state, problem, primaries, backups, stats }) {
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    const rate = (stats.values_folded - first.folded.get(name)) / (last.time - first.time) / 1000;
    return [
      html("span", { title: host }, name),
      html("div", {}, stateBadge(state), ` ${problem}`),
      `${primaries} + ${backups}`,
      rate >= 0 ? `${figure(rate, 3)} M` : "",
      stats.staging_budget
        ? `${Math.round((100 * stats.staged_bytes) / stats.staging_budget)}%`
        : "",
      bytes(stats.stored_bytes),
    ];
  }

  #coordinatorRow({ name, host, state, url }) {
    const link = html("a", { href: this.#api.linkAt(url), title: host }, name);
    return [link, stateBadge(state), "", "", "", ""];
  }
}

const stateBadge = (state) => badge(state, TONES[state] ?? "warn");
