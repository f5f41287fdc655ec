// The error that the maps keep to, and once the study has ended, the verdict on every cell.
import { byId, fill, html, note } from "../dom.js";
import { counted, figure, upperBound } from "../numbers.js";

function errorInUnits({ name, units, absolute_error: absolute, relative_error: relative }) {
  const share = relative ? ` or ${figure(100 * relative)}%` : "";
  return `±${`${figure(absolute)} ${units}`.trim()}${share} in ${name}`;
}

export class StatedErrorPanel {
  #api;
  #judgedAt = null;

  constructor(api) {
    this.#api = api;
  }

  show(study, { statement, verdict, outside, runs } = { statement: study.error_statement }) {
    const { stated_error: stated, percentiles } = study;
    const each = (one, i) => `±${upperBound(stated.points[i], 3)} at p${one}`;
    const inUnits = study.fields.filter((field) => field.absolute_error).map(errorInUnits);
    const errors = [
      inUnits.length > 0 && `Stated error: ${inUnits.join(", ")}`,
      stated && `Stated error, in percentile points: ${percentiles.map(each).join(", ")}`,
    ];
    const summary = errors.filter(Boolean).join(". ") || "No error was chosen in advance";
    const panel = byId("stated-error");
    fill(
      panel,
      html("summary", {}, summary),
      note(statement),
      verdict ? note(`After ${counted(runs, "run")}: ${verdict}`) : "",
    );
    panel.hidden = false;
    if (outside) panel.open = true;
  }

  // A verdict reads every cell, so it waits until no run is left.
  async update(study, { committed, runs }) {
    if (committed + runs.failed < runs.total) {
      if (this.#judgedAt !== null) this.show(study);
      this.#judgedAt = null;
    } else if (committed !== this.#judgedAt) {
      const unhurried = new AbortController().signal;
      const accuracy = await this.#api.json("accuracy", {}, unhurried);
      this.#judgedAt = accuracy.runs;
      this.show(study, accuracy);
    }
  }
}
