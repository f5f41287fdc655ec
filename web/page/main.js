// The live page (docs/guide/page.md). This file ties its parts together.
import { firstChoice, recordInAddress } from "./choice.js";
import { connectControls, showControls } from "./controls.js";
import { Api } from "./data/api.js";
import { fieldNamed } from "./data/fields.js";
import { FrameLoader } from "./data/frame_loader.js";
import { Frames } from "./data/frames.js";
import { History, isExpiry } from "./data/history.js";
import { Manifests } from "./data/manifests.js";
import { Monitor } from "./data/monitor.js";
import { QUANTITIES } from "./data/quantities.js";
import { sleep } from "./data/sleep.js";
import { withWeights } from "./data/weights.js";
import { byId } from "./dom.js";
import { MapView } from "./map/map_view.js";
import { counted } from "./numbers.js";
import { forgetOtherCell, showCell } from "./panels/cell.js";
import { showConnection } from "./panels/connection.js";
import { ConvergencePanel } from "./panels/convergence.js";
import { offerKeptValues } from "./panels/kept_values.js";
import { showManifest } from "./panels/manifest.js";
import { RunsPanel } from "./panels/runs.js";
import { showSensitivity } from "./panels/sensitivity.js";
import { ServersPanel } from "./panels/servers.js";
import { StatedErrorPanel } from "./panels/stated_error.js";
import { TolerancesPanel } from "./panels/tolerances.js";
import { openSurface } from "./surfaces/surface.js";

const RESTS_PER_POLL = 10;

class Page {
  monitor = new Monitor();
  loader = new FrameLoader();
  frame = null; // on screen
  surfaces = new Map(); // by the names of the study's places
  notice = "";
  #api = new Api();
  history = new History(this.#api);
  #convergence = new ConvergencePanel(this.#api);
  #frames;
  #map;
  #addressTimer;

  async start() {
    this.#followStatus();
    await this.#insist(() => this.#openStudy());
    this.notice = "";
    this.choice = firstChoice(this.study, this.surfaces);
    this.#frames = new Frames(this.#api, this.study, { manifests: new Manifests(this.#api) });
    this.#map = new MapView(this.study, {
      onMoved: () => this.loader.refresh(),
      onPicked: ({ cell, step = this.choice.step }) => this.choose({ cell, step }),
    });
    connectControls(this);
    addEventListener("hashchange", () => this.choose(firstChoice(this.study, this.surfaces)));
    showControls(this);

    while (!this.monitor.served) await sleep(50);
    poll(500, () => this.#convergence.update(this.monitor.served));
    const tolerances = new TolerancesPanel(this.#api);
    poll(1000, () => tolerances.update(this.study, this.monitor.served));
    const statedError = new StatedErrorPanel(this.#api);
    statedError.show(this.study);
    poll(1000, () => statedError.update(this.study, this.monitor.served));
    poll(500, () => this.#reloadIfRevised());
    poll(5000, () => this.#keepEpochs());
    const behind = () => {
      const { epoch, runs } = this.monitor.served;
      return (
        this.choice.held === null && (this.frame?.epoch < epoch || this.frame?.failed < runs.failed)
      );
    };
    this.loader.run((signal) => this.#load(signal), behind);
  }

  get field() {
    return fieldNamed(this.study, this.choice.field);
  }

  get surface() {
    return this.surfaces.get(this.field.place);
  }

  choose(changes) {
    this.choice = { ...this.choice, ...changes };
    if ("reference" in changes || "held" in changes) this.notice = "";
    byId("mistyped").textContent = "";
    byId("map").ariaBusy = true;
    showControls(this);
    this.loader.refresh();
    this.#recordSoon();
  }

  // Browsers limit how often the address may change.
  #recordSoon() {
    clearTimeout(this.#addressTimer);
    this.#addressTimer = setTimeout(() => this.#record(), 300);
  }

  #record() {
    const bar = this.frame?.bar?.join("_") ?? null;
    recordInAddress({ ...this.choice, bar, view: this.#map.placeFor(this.choice) });
  }

  #followStatus() {
    const runs = new RunsPanel(this.#api);
    const servers = new ServersPanel(this.#api);
    this.monitor.run(this.#api);
    poll(1500, () => runs.update());
    let shown = null;
    setInterval(() => {
      showConnection(this);
      const { status: last, disconnected, silent } = this.monitor;
      const status = disconnected || silent ? null : last;
      if (status === shown) return;
      shown = status;
      if (status) servers.show(status);
      else servers.showUnknown(last);
      runs.showCounts(status?.runs ?? null);
      runs.showSlowRuns(status?.slow_runs ?? []);
    }, 100);
  }

  // Units, times and geometry may be corrected at any start, and every part is built on them. The
  // address keeps the view.
  async #reloadIfRevised() {
    const facts = ({ definition, ...study }) => JSON.stringify(study);
    if (facts(withWeights(await this.#api.json("study"))) === facts(this.study)) return;
    this.#record();
    if (this.#api.origin === location.origin) location.reload();
    else location.replace(this.#api.linkAt(this.#api.origin) + location.hash);
    await sleep(10_000);
  }

  async #openStudy() {
    const study = (this.study = withWeights(await this.#api.json("study")));
    document.title = `${study.name} · Quorra`;
    byId("name").textContent = study.name;
    const size = counted(study.cells, study.places[0].at.slice(0, -1));
    byId("size").textContent = `${size}, ${counted(study.steps, "timestep")}`;
    const unhurried = new AbortController().signal; // a large mesh may take minutes to arrive
    for (const place of study.places) {
      if (!study.fields.some((field) => field.place === place.name)) continue;
      const mesh = place.mesh && (await this.#api.bytes("mesh", { place: place.name }, unhurried));
      this.surfaces.set(place.name, await openSurface(place, mesh));
    }
  }

  async #insist(task) {
    for (;;) {
      try {
        return await task();
      } catch (error) {
        this.notice = `The study cannot be opened yet: ${error.message}`;
        await sleep(1000);
      }
    }
  }

  async #load(signal) {
    const newest = this.monitor.served;
    if (QUANTITIES[this.choice.quantity].compares && !this.history.runsAt(this.choice.reference)) {
      await this.history.update();
      const usual = this.history.before(this.choice.held ?? newest.epoch, 0.5);
      this.choice = { ...this.choice, reference: this.choice.reference || usual };
    }
    const { choice } = this;
    const plane = this.surface.plane(choice, this.field);
    const view = this.#map.viewOf(plane, choice);
    try {
      const [frame] = await Promise.all([
        this.#frames.load(choice, QUANTITIES[choice.quantity], plane, view, newest, signal),
        this.frame?.epoch !== newest.epoch && this.#reloadIfRevised(),
      ]);
      this.#show(frame);
    } catch (error) {
      if (isExpiry(error)) return this.#leaveExpiredEpoch(choice, error);
      if (this.frame) forgetOtherCell(this.frame.choice, this.choice);
      throw error;
    }
  }

  #show(frame) {
    this.frame = frame;
    this.#map.show(frame);
    byId("map").ariaBusy = frame.choice !== this.choice;
    showCell(frame, this.surfaces.get(frame.field.place));
    showSensitivity(frame, QUANTITIES[frame.choice.quantity]);
    offerKeptValues(frame, this.study, this.#api);
    showManifest(frame, this.study, this.monitor.served.runs.total);
    this.#convergence.show(frame);
    this.#recordSoon();
    showControls(this);
  }

  // The reference is the older of the two, so it is the first to go.
  #leaveExpiredEpoch({ quantity, reference, held }, error) {
    const newest = held ?? this.monitor.served.epoch;
    if (QUANTITIES[quantity].compares && reference < newest) {
      this.choose({ reference: this.history.lose(reference, newest) });
      this.notice = "The ranks no longer keep that epoch, so the change is since a later one.";
    } else if (held !== null) {
      this.choose({ held: null, heldWeights: null });
      this.notice = `The ranks no longer keep epoch ${held}, so the page is live again.`;
    } else {
      throw error;
    }
  }

  async #keepEpochs() {
    const { held, reference } = this.choice;
    await this.history.pin([held, reference].filter((epoch) => epoch !== null));
    if (reference !== null) await this.history.update();
  }
}

// A slow task is repeated less often. If one fails, the monitor says why.
async function poll(periodMs, task) {
  for (;;) {
    const start = performance.now();
    await task().catch((error) => console.debug(error));
    await sleep(Math.min(periodMs + RESTS_PER_POLL * (performance.now() - start), 20_000));
  }
}

// A browser may ask for the icon again whenever the address changes, and the icon's has the token.
async function keepIcon() {
  const link = document.querySelector("link[rel=icon]");
  link.href = URL.createObjectURL(await (await fetch(link.href)).blob());
}

keepIcon();
new Page().start();
