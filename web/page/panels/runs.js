// The runs in each state now, with the reason for every attempt that was lost.
import { badge, byId, fill, html, note, offerButtons, table } from "../dom.js";
import { count, figure } from "../numbers.js";

const STATES = ["waiting", "running", "resubmitted", "failed"];
const TONES = { committed: "good", failed: "bad", running: "", waiting: "" };
const MOST_LISTED = 200;
const MOST_SLOW = 5;

export class RunsPanel {
  #api;
  #counts = null;
  #chosen = null;

  constructor(api) {
    this.#api = api;
  }

  // Until the viewer chooses, the most troubling state that any run is in.
  get #state() {
    return this.#chosen ?? STATES.findLast((state) => this.#counts[state] > 0) ?? "running";
  }

  // `counts` is null while no leader answers.
  showCounts(counts) {
    this.#counts = counts;
    byId("run-states").hidden = !counts;
    if (!counts) return fill(byId("run-list"), note("Not known, since no leader answers."));
    const choices = STATES.map((state) => [state, `${count(counts[state])} ${state}`]);
    offerButtons(byId("run-states"), choices, this.#state, (state) => {
      this.#chosen = state;
      this.showCounts(this.#counts);
      this.update().catch((error) => fill(byId("run-list"), note(error.message)));
    });
  }

  showSlowRuns(runs) {
    const warnings = runs
      .slice(0, MOST_SLOW)
      .map(({ run, slowness, progress }) =>
        html(
          "p",
          {},
          badge("slow", "bad"),
          ` Run ${run} has sent ${Math.floor(100 * progress)}%, ${describeSlowness(slowness)}.`,
        ),
      );
    const rest = runs.length > MOST_SLOW ? [note("`quorra status` lists more.")] : [];
    fill(byId("slow-runs"), ...warnings, ...rest);
  }

  async update() {
    if (!this.#counts) return;
    const state = this.#state;
    const { runs, next } = await this.#api.json("runs", { state, limit: MOST_LISTED });
    if (!this.#counts || state !== this.#state) return;
    if (runs.length === 0) return fill(byId("run-list"), note(`No run is ${state}.`));
    const parameters = Object.keys(runs[0].parameters);
    const rows = runs.map((run) => [
      String(run.run),
      badge(run.state, TONES[run.state]),
      html("div", {}, ...run.attempts.flatMap(describeAttempt)),
      ...parameters.map((name) => describeParameter(run.parameters[name])),
    ]);
    const rest =
      next === null ? [] : [note(`The first ${MOST_LISTED}. \`quorra runs\` lists all.`)];
    fill(byId("run-list"), table(["Run", "Now", "Attempts", ...parameters], rows), ...rest);
  }
}

const describeSlowness = (times) => `after ${figure(times, 2)} times as long as most runs take`;
const describeParameter = (value) =>
  typeof value === "number" && !Number.isInteger(value) ? figure(value, 6) : String(value);

function describeAttempt({ attempt, state, reason, progress, slowness }) {
  const text = {
    claimed: "starting",
    live: `${Math.floor(100 * progress)}% sent${slowness ? `, ${describeSlowness(slowness)}` : ""}`,
    fenced: reason,
  }[state];
  return text ? [html("div", {}, html("span", { class: "quiet" }, `#${attempt} `), text)] : [];
}
