// How well the chosen percentile is known, against the number of runs. Each point depends only on
// the start of the manifest, so a curve from an earlier epoch is part of the one on screen. A curve
// from a later epoch waits until the map has caught up.
import { hasDryMark } from "../data/fields.js";
import { byId, fill, html, note } from "../dom.js";
import { axisLabel, count, counted, figure, upperBound, withUnits } from "../numbers.js";
import { Chart } from "./chart.js";

// A curve sorts every kept value, and a few more runs would not move it visibly.
const VISIBLE_GROWTH = 1.05;
const LONGEST_REST_MS = 60_000;

export class ConvergencePanel {
  #api;
  #answers = []; // the last two, newest first
  #frame = null;

  constructor(api) {
    this.#api = api;
  }

  show(frame) {
    this.#frame = frame;
    const answer = this.#answers.find((one) => this.#suits(one) && one.epoch <= frame.epoch);
    const known = answer?.runs.length > 1 && answer.spread > 0;
    const series = hasDryMark(frame.field) ? "exact series that are never dry" : "exact series";
    fill(byId("convergence-basis"), known ? `mean of ${count(answer.series)} ${series}` : "");
    fill(
      byId("convergence-body"),
      ...(known ? describe(answer, frame) : [note(excuse(answer, frame.field))]),
    );
  }

  // `runs` are the status's counts.
  async update({ runs }) {
    if (!this.#frame) return;
    const { epoch, choice } = this.#frame;
    const usable = this.#answers.find((one) => this.#suits(one) && one.epoch <= epoch);
    const awaited =
      choice.held === null && this.#answers.some((one) => this.#suits(one) && one.epoch > epoch);
    const willDo =
      runs.running > 0 &&
      this.#frame.runs < VISIBLE_GROWTH * usable?.runs.at(-1) &&
      performance.now() - usable.at < LONGEST_REST_MS;
    if (usable?.epoch === epoch || awaited || willDo) return;
    const parameters = choice.held === null ? {} : { epoch };
    if (choice.scenario !== null) parameters.scenario = choice.scenario;
    const answer = await this.#api.json(`convergence/${choice.field}`, parameters);
    this.#answers = [
      { ...answer, field: choice.field, at: performance.now() },
      ...(usable ? [usable] : []),
    ];
    this.show(this.#frame);
  }

  #suits(answer) {
    const { field, scenario } = this.#frame.choice;
    return answer.field === field && (answer.scenario ?? null) === scenario;
  }
}

function excuse(answer, field) {
  if (field.sets.length > 0) return "With weights, see the map of the sampling error.";
  if (!answer) return "Loading…";
  if (answer.runs.length > 1) return "The sampled series do not vary from run to run.";
  const wet = hasDryMark(field) ? " and are never dry" : "";
  return `This needs a few runs, and some series that keep their values${wet}.`;
}

function describe(answer, { choice, units }) {
  const chosen = answer.percentiles.findIndex(
    (percentile) => `p${percentile}` === choice.statistic,
  );
  const index = Math.max(chosen, 0);
  const name = `p${answer.percentiles[index]}`;
  const curve = (values) =>
    answer.runs.map((runs, i) => [runs, values[i]]).filter(([, y]) => y > 0);
  const [uncertainty, change] = [curve(answer.uncertainty[index]), curve(answer.change[index])];
  const heights = [...uncertainty, ...change].map(([, y]) => y);
  if (heights.length === 0) return [note(`${name} has not moved.`)];

  const runs = answer.runs.at(-1);
  const range = [Math.min(...heights) / 1.5, Math.max(...heights) * 1.5];
  const chart = new Chart(
    170,
    { range: [answer.runs[0], runs], log: true, label: "runs" },
    { range, log: true, label: axisLabel(name, units) },
  );
  chart.path(change, "line second");
  chart.path(uncertainty, "line");
  chart.key("move since half the runs", "line second");
  chart.key("95% confidence", "line");

  const now = answer.uncertainty[index].at(-1);
  const verdict =
    now === null
      ? `${counted(runs, "run")} are too few to put a confidence interval on ${name}.`
      : `With ${counted(runs, "run")}, ${name} is known on average to ±${withUnits(upperBound(now, 3), units)}, ` +
        `${figure((100 * now) / answer.spread, 2)}% of the spread. ` +
        `Halving that would take about ${counted(Number((4 * runs).toPrecision(2)), "run")}.`;
  const caution =
    `That leaves out ${counted(answer.uncounted_runs, "run")} running or failed, which may be ` +
    "the extreme ones. The map of the sampling error allows for them.";
  return [chart.element, html("p", {}, verdict), answer.uncounted_runs ? note(caution) : ""];
}
