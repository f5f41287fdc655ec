// Says whether what is on screen can be trusted to be current, and if not, why.
import { byId, fill } from "../dom.js";
import { failureWarning } from "../map/figure.js";
import { count, counted } from "../numbers.js";

const SLOW_LOAD_MS = 1500;
const STUCK_LOAD_MS = 6000;
const REWEIGHTED =
  "The weights or the withdrawn runs have been edited since this view was held, so its map may " +
  "have changed. It shows the same epoch, with the present weights.";

const finished = ({ runs }) => runs.waiting + runs.running === 0;

function ending({ committed, failed }, notice) {
  if (failed === 0) return ["Complete", "good", notice];
  if (committed === 0) return ["Failed", "bad", "Every run failed."];
  return ["Ended", "warn", `${failureWarning(failed)} ${notice}`];
}

// [label, tone, warning]
function judge({ monitor, loader, frame, notice, study }) {
  const { status, served, servedAt } = monitor;
  const shown = frame ? ` This is epoch ${frame.epoch}, with ${counted(frame.runs, "run")}.` : "";
  const heard = servedAt
    ? ` The study was last heard from at ${servedAt.toLocaleTimeString()}.`
    : "";
  if (monitor.disconnected) {
    const why = monitor.refusal
      ? `The coordinator says: ${monitor.refusal}`
      : "No coordinator answers.";
    const remedy =
      served && finished(served)
        ? " The study had finished: `quorra view` serves it again."
        : " Still trying.";
    return ["Disconnected", "bad", why + heard + shown + remedy];
  }
  if (monitor.silent) {
    return ["Stale", "warn", `The coordinator is not answering.${heard}${shown}`];
  }
  if (!status) return ["Connecting", "", ""];
  const waiting = `The study is waiting for ${status.waiting_for}.`;
  if (!status.serving) return ["Stale", "warn", waiting + heard + shown];
  if (loader.problem)
    return ["Stale", "warn", `The map is not up to date.${shown} The reason: ${loader.problem}`];
  if (status.waiting_for) return ["Waiting", "warn", waiting + shown];
  if (frame && loader.busyMs > STUCK_LOAD_MS)
    return ["Stale", "warn", `The next map is slow to come.${shown}`];
  if (!frame || loader.busyMs > SLOW_LOAD_MS) return ["Loading", "", notice];
  if (frame.choice.held !== null)
    return [`Held at epoch ${frame.epoch}`, "warn", frame.reweighted ? REWEIGHTED : notice];
  if (finished(served) && frame.epoch >= served.epoch) return ending(served.runs, notice);
  if (served.settings.paused) return ["Paused", "good", notice];
  if (finished(served) || !monitor.isIdle(study)) return ["Live", "good", notice];
  const why = study.launches ? " If `quorra run` has stopped, it said why, and resumes them." : "";
  const left = `No run is running, with ${counted(served.runs.waiting, "run")} still to do.`;
  return ["Idle", "warn", `${left}${why} ${notice}`];
}

export function showConnection(page) {
  const [label, tone, trouble] = judge(page);
  const warning = [trouble, page.frame?.warning].filter(Boolean).join(" ");
  fill(byId("connection"), label);
  byId("connection").className = `badge ${tone}`;
  fill(byId("warning"), warning);
  Object.assign(byId("warning"), { hidden: !warning, className: tone === "bad" ? tone : "warn" });

  const runs = page.monitor.served?.runs;
  if (!runs) return;
  const failed = runs.failed ? `, ${count(runs.failed)} failed` : "";
  fill(byId("tally"), `${count(runs.committed)} of ${counted(runs.total, "run")}${failed}`);
  byId("progress").value = runs.committed / Math.max(runs.total, 1);
}
