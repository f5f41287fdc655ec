// For a gauge, or a field that keeps its values: saves those of the chosen cell, beside each run's parameters.
import { unframe } from "../data/framing.js";
import { runsChosen } from "../data/weights.js";
import { byId, download, fileStem, fill } from "../dom.js";

// A spreadsheet would take some texts for formulas.
function quoted(value) {
  const text = /^[-+=@\t\r]/.test(value) && Number.isNaN(Number(value)) ? `'${value}` : `${value}`;
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

export function offerKeptValues({ field, choice, epoch, runs }, study, api) {
  const button = byId("cell-save");
  const isKept = field.keep_values || field.gauges.includes(choice.cell);
  button.hidden = !isKept || choice.cell === null || runs === 0;
  const save = async () => {
    const [answer, listed, weighed] = await Promise.all([
      api.bytes(`values/${field.name}`, { epoch, cells: choice.cell }),
      api.json("runs", { state: "committed" }),
      study.weighting.statement && api.json("weights", { epoch, ...runsChosen(field, choice) }),
    ]);
    const { header, array } = unframe(answer);
    const values = array(header);
    const parameters = new Map(listed.runs.map((one) => [one.run, one.parameters]));
    const { steps } = header;
    const columns = steps.length > 1 ? steps.map((step) => `${field.name}_${step}`) : [field.name];
    if (weighed) columns.unshift("run_weight");
    const rows = header.run_ids.map((run, i) => [
      run,
      ...study.parameters.map((name) => quoted(parameters.get(run)[name])),
      ...(weighed ? [weighed.run_weight[i]] : []),
      ...Array.from(values.subarray(i * steps.length, (i + 1) * steps.length), (value) =>
        value === field.dry_mark ? "dry" : value,
      ),
    ]);
    rows.sort(([one], [other]) => one - other);
    const lines = [["run", ...study.parameters, ...columns].map(quoted), ...rows].map(
      (row) => `${row}\n`,
    );
    download(
      `${fileStem(study, choice, field)}-epoch${epoch}-${field.name}-${choice.cell}.csv`,
      new Blob(lines),
    );
  };
  button.onclick = () =>
    save().catch(({ message }) => fill(byId("mistyped"), `The runs were not saved: ${message}`));
}
