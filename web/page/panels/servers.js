// The health of each rank, and a link to the page at each coordinator.
import { badge, byId, fill, html, table } from "../dom.js";
import { bytes, figure } from "../numbers.js";

const TONES = { up: "good", leader: "good", down: "bad", retired: "", unknown: "", standby: "" };
const RATE_OVER_MS = 5000;

export class ServersPanel {
  #api;
  #coordinators = new Map(); // by name, with those that the status has ceased to list
  #samples = []; // of the last few seconds: {time, folded}, with a figure for each rank's name

  constructor(api) {
    this.#api = api;
  }

  show(status) {
    const { nodes, serving, fully_replicated, checking, weakness, one_disk, late_shards } = status;
    const ranks = nodes.filter(({ role }) => role === "rank");
    const folded = new Map(ranks.map(({ name, stats }) => [name, stats.values_folded]));
    const time = performance.now();
    this.#samples = this.#samples.filter((sample) => time - sample.time < RATE_OVER_MS);
    this.#samples.push({ time, folded });

    const lack = checking ? "copies are being checked" : "some shards lack a copy";
    const copies = fully_replicated ? "every shard has all its copies" : lack;
    fill(byId("replication"), serving ? weakness || copies : "");
    fill(byId("one-disk"), ...(one_disk ? [oneDiskNote()] : []));
    fill(byId("late-shards"), ...late_shards.map(lateNote));
    const causes = new Set(late_shards.map(({ rank }) => rank));
    const isWell = ({ name, state }) => state === "up" && !causes.has(name);
    const troubledFirst = ranks.toSorted((a, b) => isWell(a) - isWell(b));
    for (const node of this.#coordinators.values()) node.state = serving ? "absent" : "unknown";
    for (const node of nodes.filter(({ role }) => role === "coordinator"))
      this.#coordinators.set(node.name, { ...node });
    // The status does not name one that went before this page was opened.
    const length = serving ? status.expected_coordinators - this.#coordinators.size : 0;
    const unseen = Array.from({ length }, () => ({
      name: "coordinator",
      host: "",
      state: "absent",
    }));
    const rows = [
      ...troubledFirst.map((rank) => this.#rankRow(rank)),
      ...[...this.#coordinators.values(), ...unseen].map((node) => this.#coordinatorRow(node)),
    ];
    const headings = ["Node", "State", "Shards + copies", "Values/s", "Staging", "Disk"];
    fill(byId("server-list"), table(headings, rows));
  }

  // For when no coordinator answers: the nodes that there were, and nothing of how they were.
  showUnknown({ nodes }) {
    const unknown = nodes.map((node) => ({ ...node, state: "unknown", problem: "" }));
    this.show({ nodes: unknown, serving: false, late_shards: [] });
  }

  #rankRow({ name, host, state, problem, primaries, backups, stats }) {
    const label = html("span", { title: host }, name);
    if (state === "unknown") return [label, stateBadge(state), "", "", "", ""];
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    const rate = (stats.values_folded - first.folded.get(name)) / (last.time - first.time) / 1000;
    const kept = stats.handoff_bytes
      ? ` handoffs ${shareOf(stats.handoff_bytes, stats.handoff_budget)} full`
      : "";
    const figures = [
      rate >= 0 ? `${figure(rate, 3)} M` : "",
      shareOf(stats.staged_bytes, stats.staging_budget),
      bytes(stats.stored_bytes),
    ];
    return [
      label,
      html("div", {}, stateBadge(state), ` ${problem}`, kept),
      `${primaries} + ${backups}`,
      ...(state === "down" ? ["", "", ""] : figures),
    ];
  }

  #coordinatorRow({ name, host, state, url }) {
    const link = html("a", { title: host }, name);
    // The link has the token, and anyone may have taken the port of one that has gone.
    if (["leader", "standby"].includes(state)) link.href = this.#api.linkAt(url);
    return [link, stateBadge(state), "", "", "", ""];
  }
}

const stateBadge = (state) => badge(state, TONES[state] ?? "warn");
const shareOf = (used, budget) => (budget ? `${Math.round((100 * used) / budget)}%` : "");

// As in "0-3, 9".
function ranges(shards) {
  const all = new Set(shards);
  const lasts = shards.filter((shard) => !all.has(shard + 1));
  return shards
    .filter((shard) => !all.has(shard - 1))
    .map((first, i) => (first === lasts[i] ? first : `${first}-${lasts[i]}`))
    .join(", ");
}

function oneDiskNote() {
  const text =
    " Results have all their copies on one disk or file system, and would be lost with it.";
  return html("p", {}, badge("one disk", "warn"), text);
}

function lateNote({ rank, shards, seconds }) {
  const text = ` shards ${ranges(shards)}, for ${Math.round(seconds)} s, because of ${rank}`;
  return html("p", {}, badge("late", "warn"), text);
}
