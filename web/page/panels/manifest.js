// The runs behind the map on screen: a square for each of the study's runs, and their ids.
import { byId, download, fileStem, fill, sharpContext } from "../dom.js";
import { counted } from "../numbers.js";

let shown = "";

export function showManifest(frame, study, total) {
  const { epoch, manifest, leftOut, withdrawn, baseline, choice, field } = frame;
  const canvas = byId("manifest-chart");
  const wanted = String([
    epoch,
    fileStem(study, choice, field),
    baseline,
    [...leftOut],
    field.keep_values,
    total,
    canvas.clientWidth,
  ]);
  if (wanted === shown) return;
  shown = wanted;
  const { statement } = study.weighting;
  fill(byId("manifest-size"), `${counted(manifest.length, "run")}, epoch ${epoch}`);
  const lacking = baseline ? `no partner in ${baseline} or no weight` : "no weight";
  const exceptions = Object.entries({
    "Withdrawn, but still in this map": manifest.filter((run) => withdrawn.has(run)),
    "Withdrawn and left out": [...leftOut].filter((run) => withdrawn.has(run)),
    [`Left out, with ${lacking}`]: [...leftOut].filter((run) => !withdrawn.has(run)),
  }).map(([fate, runs]) => runs.length > 0 && `${fate}: ${asRanges(runs)}`);
  const sentences = [asRanges(manifest), ...exceptions, statement];
  fill(byId("manifest-runs"), sentences.filter(Boolean).join(". "));
  drawSquares(canvas, new Set(manifest), withdrawn, total);
  byId("manifest-save").onclick = () => {
    const weighting = statement ? study.weighting : undefined;
    const whose = { scenario: choice.scenario ?? undefined, compare_with: baseline };
    const text = JSON.stringify({
      study: study.name,
      ...whose,
      epoch,
      manifest: [...manifest],
      left_out: leftOut.size > 0 ? [...leftOut] : undefined,
      weighting,
    });
    download(`${fileStem(study, choice, field)}-epoch${epoch}-manifest.json`, new Blob([text]));
  };
}

// Such as "0–3, 7".
function asRanges(manifest) {
  const ranges = [];
  for (const run of Uint32Array.from(manifest).sort()) {
    if (ranges.at(-1)?.last === run - 1) ranges.at(-1).last = run;
    else ranges.push({ first: run, last: run });
  }
  return ranges.map(({ first, last }) => (first === last ? first : `${first}–${last}`)).join(", ");
}

function drawSquares(canvas, included, withdrawn, total) {
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  const context = sharpContext(canvas, width, height);
  context.clearRect(0, 0, width, height);
  let columns = Math.max(Math.ceil(Math.sqrt((total * width) / height)), 16);
  while (Math.ceil(total / columns) * (width / columns) > height) ++columns;
  const pitch = width / columns;
  const side = pitch > 4 ? pitch - 1 : pitch;
  for (let run = 0; run < total; ++run) {
    context.fillStyle = included.has(run) ? "#2f83c5" : withdrawn.has(run) ? "#c5572f" : "#e3e8ed";
    context.fillRect((run % columns) * pitch, Math.floor(run / columns) * pitch, side, side);
  }
}
