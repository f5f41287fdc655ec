// A frame is all that the page shows of one epoch: the map, the chosen cell and the manifest. It is
// put together out of sight, and replaces the last one whole.
import { paint } from "../map/paint.js";
import { levelsAt } from "../panels/hazard.js";
import { momentsAt } from "../panels/sensitivity.js";
import { evaluate } from "./cell_values.js";
import { ColourRange } from "./colour_range.js";
import { EpochReader } from "./epoch_reader.js";
import { fieldNamed, hasDryMark, nounOf, usualCutoff } from "./fields.js";
import { nameCommonestRuns } from "./run_names.js";
import { limited, pick } from "./scales.js";
import { describeWeights, runsChosen, runsIn } from "./weights.js";

const SAMPLED_CELLS = 8192;
const SAMPLED_STEPS = 12;
// A field with an absolute error is read in strips of cells, so each scattered cell costs a strip.
const STRIP_CELLS = 1024;
const SAMPLED_STRIPS = 128;
const SAVED_CELLS_FOR_STRIPS = 200_000; // a saved map has no strips
const isCostlyToSample = ({ absolute_error: error, cells }) =>
  error > 0 && cells > SAMPLED_STRIPS * STRIP_CELLS;

export class Frames {
  #api;
  #study;
  #gauge = {}; // the last answer, and what it was for
  #current;
  #earlier;
  #failed = 0;
  #manifests;
  #isSaved;
  #automatic = new ColourRange();

  // `api` and `manifests` are those of api.js and manifests.js, or a saved page's stand-ins.
  constructor(api, study, { manifests, isSaved = false }) {
    this.#api = api;
    this.#study = study;
    this.#current = new EpochReader(api);
    this.#earlier = new EpochReader(api);
    this.#manifests = manifests;
    this.#isSaved = isSaved;
  }

  // `view` is the camera's. `newest` is the status's {epoch, committed, runs}.
  async load(choice, quantity, plane, view, newest, signal) {
    const { held } = choice;
    // A run that fails begins no epoch, but widens the confidence intervals.
    const { failed } = newest.runs;
    if (failed > this.#failed) this.#current = new EpochReader(this.#api);
    this.#failed = failed;
    const field = fieldNamed(this.#study, choice.field);
    const patches = await plane.patches(view);
    const ask = (selection) => ({
      field: field.name,
      ...runsChosen(field, choice),
      ...quantity.ask(choice, field),
      ...selection,
    });
    const maps = patches.map((patch) => ask(patch.select(choice.step)));

    // The range is chosen for all timesteps, and again only when the manifest is a tenth longer.
    const growth = held ?? Math.floor(Math.log(newest.committed) / Math.log(1.1));
    const { digest } = this.#study.weighting;
    const purpose = JSON.stringify([ask(), choice.quantity, choice.reference, growth, digest]);
    const rescaling = !this.#automatic.serves(purpose, choice);
    if (rescaling) maps.push(ask(this.#sample(field)));

    const isGauge = field.gauges.includes(choice.cell);
    const [{ now, also, earlier, series, moments, levels }] = await Promise.all([
      this.#read(maps, field, quantity, choice, newest, signal),
      isGauge && held === null && this.#exactAt(choice, newest.epoch, {}, signal),
    ]);
    const { epoch } = now[0];
    const runs = runsIn(now[0]);
    const scenario = this.#study.scenarios.indexOf(choice.scenario);
    const counted = await this.#manifests.of(now[0], scenario, signal);
    const leftOut = new Set(now[0].runs_without_weight);
    const manifest = leftOut.size > 0 ? counted.filter((run) => !leftOut.has(run)) : counted;
    const context = { field, choice, answer: now[0], cutoff: choice.cutoff ?? usualCutoff(field) };
    const readings = maps.map((_, i) => {
      const layers = [now, also, earlier].flatMap((answers) => answers[i]?.layers ?? []);
      const positions = patches[i]?.positions;
      return evaluate(
        quantity,
        positions ? layers.map((one) => pick(one, positions)) : layers,
        context,
      );
    });
    const sample = rescaling && readings.pop();
    // So few cells may miss all the water, so what is on screen counts as well.
    const onScreen = isCostlyToSample(field) && !this.#isSaved ? readings.slice(-1) : [];
    if (rescaling)
      this.#automatic.choose(
        runs > 0 ? purpose : null,
        quantity,
        [sample, ...onScreen],
        choice.step,
      );
    else if (onScreen.length > 0) this.#automatic.widen(quantity, onScreen[0], choice.step);
    const { ends, bar } = this.#automatic;

    const { units } = field;
    const scale = {
      range: quantity.names ? ends : limited(ends, choice),
      names: quantity.ofRuns ? nameCommonestRuns(readings) : quantity.names?.(field),
      name: quantity.legend ?? field.name,
      palette: quantity.palette(field),
      units: quantity.units ?? units,
      infinity: quantity.infinity?.(field),
      kinds: (hasDryMark(field) && quantity.kinds) || {},
    };
    const title = quantity.title(choice, units, earlier[0], field);
    const pictures = patches.map((patch, i) => paint(patch, readings[i], scale, choice.lines));
    const exact = isGauge ? await this.#exactAt(choice, epoch, { epoch }, signal) : null;
    const weights = now[0].weights_digest ?? digest;
    const reweighted = held !== null && field.keep_values && choice.heldWeights !== weights;
    const caveat = [
      describeWeights(now[0], field, counted),
      reweighted && "reweighted since it was held",
      quantity.caveat?.(pictures.at(-1).layers, now[0]),
    ]
      .filter(Boolean)
      .join("; ");
    const hazard = levels && { levels, curve: await this.#curveAt(field, choice, epoch, signal) };
    const about = {
      choice,
      field,
      quantity,
      noun: nounOf(field, this.#study),
      units,
      plane,
      title,
      caveat,
      warning: now[0].warning ?? "",
      bar,
      hazard,
      failed,
      leftOut,
      withdrawn: new Set(now[0].withdrawn),
      reweighted,
      baseline: now[0].compare_with,
    };
    const warnings = now[0].sensitivity_warnings;
    return { ...about, epoch, runs, manifest, scale, pictures, series, exact, moments, warnings };
  }

  #curveAt(field, { cell, step, ...choice }, epoch, signal) {
    const parameters = { cell, step, epoch, manifest: "digest", ...runsChosen(field, choice) };
    return this.#api.json(`hazard/${field.name}`, parameters, signal);
  }

  // A gauge's percentiles, as [percentile][step]. As with maps, the `parameters` name an epoch only
  // if a commit overtook the answer for the newest.
  async #exactAt({ field, cell, ...choice }, epoch, parameters, signal) {
    const runs = runsChosen(fieldNamed(this.#study, field), choice);
    const purpose = (at) => JSON.stringify([field, cell, runs, at]);
    if (purpose(epoch) !== this.#gauge.purpose) {
      const answer = await this.#api.json(
        `gauges/${field}`,
        { cell, manifest: "digest", ...runs, ...parameters },
        signal,
      );
      const asNumber = (value) => (value === "never" ? Infinity : value);
      const exact = answer.gauges[0].quantiles.map((steps) => steps.map(asNumber));
      this.#gauge = { purpose: purpose(answer.epoch), exact };
    }
    return this.#gauge.exact;
  }

  async #read(maps, field, { compares, askAlso }, choice, newest, signal) {
    const earlier = compares ? await this.#earlier.readAt(maps, choice.reference, signal) : [];
    const ofCell =
      choice.cell === null
        ? []
        : [this.#series(choice), momentsAt(field, choice), levelsAt(field, choice)];
    const others = askAlso ? maps.map((map) => ({ ...map, ...askAlso })) : [];
    const ofRuns = (selection) => ({ ...selection, ...runsChosen(field, choice) });
    const wanted = [...maps, ...others, ...ofCell.filter(Boolean).map(ofRuns)];
    const now = await (choice.held === null
      ? this.#current.readNewest(wanted, newest.epoch, signal)
      : this.#current.readAt(wanted, choice.held, signal));
    const also = now.splice(maps.length, others.length);
    const rest = now.slice(maps.length);
    const [series, moments, levels] = ofCell.map((asked) => asked && rest.shift());
    return { now, also, earlier, series, moments, levels };
  }

  // The stride shares no factor with the number of cells, or it could follow one column of a grid.
  #sample(field) {
    const { cells, steps } = field;
    const ifCostly = this.#isSaved ? SAVED_CELLS_FOR_STRIPS : SAMPLED_STRIPS;
    let stride = Math.ceil(cells / (isCostlyToSample(field) ? ifCostly : SAMPLED_CELLS));
    while (commonFactor(stride, cells) > 1) ++stride;
    const stepStride = Math.ceil(steps / SAMPLED_STEPS);
    return {
      cells: `0:${cells}:${stride}`,
      steps: `${(steps - 1) % stepStride}:${steps}:${stepStride}`,
    };
  }

  #series({ field, cell }) {
    const { guaranteed, sampling_error: hasSamplingError } = fieldNamed(this.#study, field);
    const planes = guaranteed ? ["estimate", "lower", "upper"] : ["estimate"];
    if (hasSamplingError) planes.push("confidence_lower", "confidence_upper");
    return { field, cells: cell, planes: planes.join() };
  }
}

const commonFactor = (a, b) => (b === 0 ? a : commonFactor(b, a % b));
