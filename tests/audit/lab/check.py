"""Holds a lab's record against the promises. It shares no code with Quorra or its other tests.

Each violation begins with its row in promises.md.
"""

import collections
import json
import math
import pickle
import re
import struct
import zlib
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

import numpy as np

from audit.lab.check_files import check_file
from audit.lab.exact import U, sent, weighted

_ENDS = np.array([-np.inf, np.inf], "f4")


def unframe(text):
    end = 4 + struct.unpack_from("<I", text)[0]
    head = json.loads(text[4:end])
    return head, np.frombuffer(text[end:], head["dtype"]).reshape(head["shape"])


def inputs_seen(home: Path) -> list[tuple[int, int, int, list[float]]]:
    """By solver.sh: the run, the attempt, the model's version, and the inflows in its files."""
    rows = [line.split() for line in (home / "inputs.log").read_text().splitlines()]
    return [(int(r[0]), int(r[1]), int(r[2]), [*map(float, r[3:])]) for r in rows if len(r) > 2]


class Checker:
    def __init__(self, home):
        self.home, facts = home, json.loads((home / "facts.json").read_text())
        self.study, self.finished, self.file = facts["study"], facts["finished"], facts["maps"]
        self.frozen, self.pages = facts["frozen"], facts["pages"]
        self.intervals = facts["intervals"]
        self.may_crash, self.table = facts["may_crash"], facts["table"]
        self.upgraded_at, self.weights = facts["upgraded_at"], facts["weights"]
        self.scenarios = len(self.study.get("scenarios", [0]))
        lines = (home / "solvers.jsonl").read_text().split("\n")[:-1]
        self.events = [json.loads(line[line.rindex('{"kind"') :]) for line in lines]
        self.answers: list[Any] = []
        self.broken: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.bits: dict[Any, bytes] = {}
        with open(home / "answers.pickle", "rb") as file:
            try:
                while True:
                    self.answers.append(pickle.load(file))
            except (EOFError, pickle.UnpicklingError):
                pass

    def need(self, condition, promise, what):
        if not np.all(condition):
            self.broken.append(f"{promise}: {what}")

    def good(self, kind):
        return [a for a in self.answers if a[4] == 200 and a[3].startswith(kind)]

    def check(self):
        self.check_attempts()
        heard = [
            (e["at"], e["epoch"]) for e in self.events if e["kind"] == "outcome" and not e["status"]
        ]
        shown = []
        lengths: dict[int, int] = {}
        for began, ended, url, route, code, text in self.answers:
            self.need(
                code in (200, 410, 503), "D11 status code", f"{route} gave {code} {text[:200]}"
            )
            self.need(code != 410 or "epoch=" in route, "D11 the newest epoch expired", route)
            self.counts[f"http_{code}"] += 1
            kind, _, field = urlsplit(route).path.partition("/")
            if code == 200 and kind == "attempts":
                shown.append((began, json.loads(text)["epoch"], f"{route} from {url} at {began}"))
            if code != 200 or kind not in ("maps", "gauges", "values", "snapshot", "manifest"):
                continue
            query = {key: value[0] for key, value in parse_qs(urlsplit(route).query).items()}
            head, array = unframe(text) if kind in ("maps", "values") else (json.loads(text), None)
            epoch = head["epoch"]
            what = f"{route} at epoch {epoch}, from {url} at {began:.1f}"
            named = "manifest_digest" in head or began < self.upgraded_at
            self.need(named, "D91 every answer has a digest", what)
            runs = self.runs_of(query, head, what)
            self.need(
                lengths.setdefault(epoch, len(runs)) == len(runs),
                "D7 one manifest for each epoch",
                what,
            )
            self.need(
                runs[: len(self.manifest)] == self.manifest[: len(runs)],
                "B12 manifests only grow",
                what,
            )
            self.need(
                len(runs) <= len(self.manifest) or not self.finished,
                "B12 manifests only grow",
                what,
            )
            due = {run for run, at in self.epochs.items() if at <= epoch}
            known = self.epochs.keys() & runs
            on_time = known <= due and len(due - known) <= runs.count(-1)
            self.need(on_time, "D1 counted from its epoch", what)
            if kind == "maps":
                self.check_form(field, query, head, array, what)
            if self.weights:
                until = self.version(head.get("withdrawn"))["until"]
                self.need(began < until, "D93 no earlier weights", f"{what}, since {until}")
            if "epoch" in query:
                self.need(int(query["epoch"]) == epoch, "D9 pinned epoch", what)
            else:
                shown.append((began, epoch, what))
            heard.append((ended, epoch))
            if runs and runs == self.manifest[: len(runs)] and kind not in ("snapshot", "manifest"):
                self.counts[kind] += 1
                getattr(self, f"check_{kind}")(field, query, head, array, len(runs), what)
        for *_, text in self.good("epochs"):
            listed = json.loads(text)["runs"]
            same = [lengths.get(epoch, runs) == runs for epoch, runs in enumerate(listed)]
            self.need(same, "D7 one manifest for each epoch", "/v1/epochs")
        heard.sort()
        times, newest = [at for at, _ in heard], np.maximum.accumulate([e for _, e in heard] or [0])
        for began, epoch, what in shown:
            before = np.searchsorted(times, began)
            self.need(not before or epoch >= newest[before - 1], "D8 never stale", what)
        for path in [*self.home.glob("export-*.nc"), *([self.file] if self.finished else [])]:
            check_file(self, path)
        for page in self.pages:
            self.check_page(lengths, *page)
        for written in self.intervals:
            self.check_intervals(*written)
        if self.table:
            self.check_project()
        self.check_concurrency()
        self.check_logs()
        self.need(self.counts["maps"] or not self.finished, "B2 maps are shown", "none was checked")
        return self.broken

    def runs_of(self, query: dict[str, str], head: dict[str, Any], what: str) -> list[int]:
        """The runs that an answer leaves out are taken from the last, and must fit its digest."""
        unlisted = head["runs"] if "manifest" in query else int(query.get("first", 0))
        runs: list[int] = self.last_manifest[:unlisted]
        runs += [-1] * (unlisted - len(runs))  # only in a record that was cut short
        runs += head.get("manifest", head.get("run_ids", []))
        if "manifest_digest" in head and unlisted <= len(self.last_manifest):
            digest = zlib.crc32(np.array(runs, "<u4").tobytes())
            named = (head["runs"], head["manifest_digest"]) == (len(runs), digest)
            self.need(named, "D91 the digest names the manifest", what)
            self.counts["manifests in part"] += unlisted > 0
        return runs

    def check_fences(self, ends: dict[tuple[int, int], Any]) -> None:
        read_at = math.inf if self.finished else self.good("attempts")[-1][0]
        for *_, text in (answer for answer in self.good("fences") if answer[1] < read_at):
            for told in json.loads(text)["attempts"]:
                end = ends.get((told["run"], told["attempt"]), {})
                same = all(told[key] == end.get(key) for key in ("state", "owner", "reason"))
                self.need(same, "D88 the past stays", f"{told} became {end}")
                self.counts["fences"] += 1

    def check_form(self, field, query, head, array, what):
        """An answer that left something out would pass every check of its values."""
        spec, names = self.study["fields"][field], query["statistics"].split(",")
        count = 1 if "derive" in spec else spec.get("steps", self.study["steps"])
        steps = [int(query["steps"])] if "steps" in query else list(range(count))
        shape = len(names), 4, len(steps), len(self.cells(query))
        asked = (head["statistics"], head["steps"], array.shape) == (names, steps, shape)
        self.need(asked, "D11 answers are complete", what)
        if not head["runs"]:
            missing = sum(self.version(head.get("withdrawn")).get("rates", []))
            self.check_empty(names, array, missing, what)

    def check_empty(self, names: list[str], array: Any, missing: float, what: str) -> None:
        """All is NaN but a sum of no rates, and the upper bounds that allow for `missing`."""
        for name, planes in zip(names, array):
            wanted = [np.nan] * 4
            if name.startswith("rate"):
                wanted = [0, 0, missing]
            elif name.startswith("level"):
                wanted = [np.nan, np.nan, np.inf if missing * int(name[6:]) >= 1 else np.nan]
            same = [np.allclose(plane, each, 1e-5, 0, True) for plane, each in zip(planes, wanted)]
            self.need(same, "D31 no runs gives NaN", f"{name} of {what}")

    def check_page(self, lengths, caption, listed, figures):
        """It shows step 1 of the gauge in cell 3, from the highest percentile down."""
        found = re.findall(
            r"(\d+) runs? of \w+, epoch (\d+)", re.sub(r"(?<=\d),(?=\d)", "", caption)
        )
        runs, epoch = map(int, found[0])
        spans = [[int(end) for end in span.split("–")] for span in listed.split(", ")]
        ids = [run for span in spans for run in range(span[0], span[-1] + 1)]
        ordered = np.sort(self.truth("depth", runs, [1], np.array([3])).ravel())
        exact = [ordered[math.ceil(p * runs / 100) - 1] for p in (99, 95, 50, 5, 1)]
        same = ids == sorted(self.manifest[:runs]) and lengths.get(epoch, runs) == runs
        near = np.allclose([float(figure) for figure in figures[:5]], exact, 1e-4, 0)
        self.need(same and near, "D60 the page is of one epoch", (caption, listed, figures))
        self.counts["pages"] += 1

    def check_intervals(self, cell: int, runs: int, intervals: list[list[float]]) -> None:
        """As the page wrote them for step 1, from the highest percentile down."""
        ordered = np.sort(self.truth("depth", runs, [1], np.array([cell])).ravel())
        for p, (low, high) in zip((99, 95, 50, 5, 1), intervals, strict=True):
            exact = ordered[math.ceil(p * runs / 100) - 1]
            self.need(low <= exact <= high, "D83 bounds as written", (cell, p, low, exact, high))
            self.counts["written bounds"] += 1

    def check_project(self) -> None:
        for run, attempt, _, inflows in inputs_seen(self.home):
            what = f"attempt {attempt} at run {run} saw {inflows}"
            self.need(len(inflows) == 2 and len({*inflows}) == 1, "D73 private inputs", what)
            self.need(inflows[0] == self.table[run], "D72 the ledger's table", what)
            self.counts["inputs"] += 1
        project = self.home / "project"
        self.need(not (project / "inputs/inflow.txt").read_text(), "D73 private inputs", "written")
        results = {file.name for file in (project / "results").iterdir()} - {".quorra-results"}
        counted = {f"{run}-{attempt}" for run, attempt in self.counted.items()}
        if self.finished:
            self.need(results <= counted, "D73 no lost attempt's results", results - counted)
            self.need(counted <= results, "D73 results are gathered", counted - results)

    def check_logs(self):
        """A node that crashes is restarted, so its clients may never know."""
        for log in self.home.glob("logs-*/*"):
            for line in re.findall(rb".*killed by signal (?:4|6|7|8|11) .*", log.read_bytes()):
                self.counts["crashes"] += 1
                self.need(self.may_crash, "D14 no node crashes", f"{log.name}: {line}")

    def check_concurrency(self):
        """Among the attempts that counted, since a lost one's process may take a while to end."""
        counted = {e["nonce"] for e in self.events if e["kind"] == "outcome" and not e["status"]}
        change = {"attached": 1, "finishing": -1}
        events = sorted((e for e in self.events if e["nonce"] in counted), key=lambda e: e["at"])
        most = int(np.cumsum([0, *(change.get(e["kind"], 0) for e in events)]).max())
        self.need(most <= self.study["runs"]["concurrency"], "D54 concurrency", f"{most} at once")
        self.counts[f"studies with at most {most} runs at once"] += 1

    def check_attempts(self):
        listed: dict[int, Any] = {}
        for *_, route, _, text in self.good("attempts"):
            first = int(route.partition("=")[2])
            for place, a in enumerate(json.loads(text)["ended"], first):
                end = a["run"], a["attempt"], a["state"], a.get("epoch")
                self.need(
                    listed.setdefault(place, (end, a))[0] == end,
                    "D4 ends are announced once",
                    f"place {place} changed to {a}",
                )
                listed[place] = end, a
        ends = {(a["run"], a["attempt"]): a for _, a in listed.values()}
        self.need(
            len(ends) == len(listed), "D4 ends are announced once", "an end was announced twice"
        )
        self.check_fences(ends)
        counted = {a["run"]: a for a in ends.values() if a["state"] == "committed"}
        self.need(
            len(counted) == sum(a["state"] == "committed" for a in ends.values()),
            "D2 counted once",
            "two attempts",
        )
        self.counted = {run: a["attempt"] for run, a in counted.items()}
        self.epochs = {run: a["epoch"] for run, a in counted.items()}
        manifest = self.last_manifest = json.loads(self.good("snapshot")[-1][5])["manifest"]
        self.need(
            len(set(manifest)) == len(manifest), "D2 counted once", "a run is in the manifest twice"
        )
        read_at = min(self.good("attempts")[-1][0], self.good("snapshot")[-1][0])
        outcomes = {e["nonce"]: e for e in self.events if e["kind"] == "outcome"}
        finishers = collections.defaultdict(list)
        admitted: collections.Counter[Any] = collections.Counter()
        inflows: dict[int, float] = {}
        left = {e["nonce"] for e in self.events if e["kind"] == "left"}
        runs = {e["nonce"]: e["run"] for e in self.events}
        for e in self.events:
            self.need(runs.get(e["heir_of"], e["run"]) == e["run"], "D100 its own save", e)
            same_input = inflows.setdefault(e["run"] // self.scenarios, e["inflow"]) == e["inflow"]
            self.need(same_input, "D54 same parameters", e)
            self.need(e["kind"] != "disagreed", "D48 one status", e)
            self.need(e["kind"] != "meddled", "D51 the solver is left alone", e)
            self.need(e["kind"] != "lingered", "D50 abandon is quick", e)
            self.counts["forks"] += e["kind"] == "forked"
            admitted[e["run"], e["attempt"]] += e["kind"] == "attached"
            if e["kind"] == "finishing" and outcomes.get(e["nonce"], {}).get("status", 0) in (
                0,
                4,
                5,
            ):
                finishers[e["run"], e["attempt"]].append(e["nonce"])
            if e["kind"] == "attached":
                ended = ends.get((e["run"], e["attempt"]))
                self.need(
                    ended or not self.finished,
                    "B10 every end is announced",
                    f"no end was announced for {e}",
                )
                if ended and ended["state"] == "fenced" and e["plan"] in ("honest", "unbuffered"):
                    why = f"counts={ended['counts']}: {ended['reason'][:70]}"
                    plan = "continued" if e["nonce"] in left else e["plan"]
                    self.counts[f"{plan} attempt lost, {why}"] += 1
                    meant = e["nonce"] in self.frozen or ended["reason"] == "it was cancelled"
                    fair = meant or not ended["counts"]
                    self.need(fair or not self.finished, "D52 a sound attempt was blamed", ended)
        self.inflows = inflows
        twice = [attempt for attempt, solvers in admitted.items() if solvers > 1]
        self.need(not twice, "D5 one solver", twice)
        for e in outcomes.values():
            if not e["status"]:
                self.counts["acknowledged"] += 1
                self.counts.update(resumed=bool(e["heir_of"]), spilled=e["spills"])
                a = counted.get(e["run"], {})
                same = (a.get("attempt"), a.get("epoch")) == (e["attempt"], e["epoch"])
                self.need(
                    same and e["run"] in manifest or e["at"] > read_at,
                    "B9 acknowledged for good",
                    f"{e}, but {a}",
                )
        self.manifest, nonces = [], []
        for run in manifest:
            if run not in counted:
                break
            candidates = finishers[run, counted[run]["attempt"]]
            self.need(
                len(candidates) > 0,
                "D3 only finished runs count",
                f"{counted[run]} never finished, or was told that it had not counted",
            )
            if candidates:
                nonces.append(max(candidates, key=lambda nonce: nonce in outcomes))
                self.manifest.append(run)
        sources = {e["nonce"]: e["heir_of"] or e["nonce"] for e in self.events}
        self.nonces = np.array([sources[nonce] for nonce in nonces], U)
        self.counts["attempts"], self.counts["runs"] = len(ends), len(manifest)
        if self.finished:
            self.need(
                sorted(manifest) == list(range(len(manifest))),
                "B3 the study finishes",
                "runs are missing",
            )
            planned = self.study["runs"]
            stops = [planned["count"], *planned.get("stop_at", []), *planned.get("extensions", [])]
            self.need(
                len(manifest) in stops,
                "D56 it ends at a stop",
                f"it ended with {len(manifest)} runs",
            )

    def truth(self, field, runs, steps, cells):
        spec, nonces = self.study["fields"][field], self.nonces[:runs]
        if "derive" in spec:
            source = sent(nonces, spec["from"], np.arange(self.study["steps"]), cells)
            above = source > spec.get("above", 0)
            arrival = np.where(above.any(1), above.argmax(1) * 0.5, np.inf)
            values = (source.max(1) if spec["derive"] == "peak" else arrival)[:, None]
        else:
            steps = np.arange(spec.get("steps", self.study["steps"])) if steps is None else steps
            values = sent(nonces, field, np.array(steps), cells)
        return values if spec.get("precision") == "float64" else values.astype("f4").astype(float)

    def chosen(self, query: dict[str, str], runs: int) -> Any:
        """Which of the manifest's runs are of the scenario, whose name is like s1."""
        return np.array(self.manifest[:runs]) % self.scenarios == int(
            query.get("scenario", "s0")[1:]
        )

    def version(self, withdrawn: list[int] | None) -> dict[str, Any]:
        return next((each for each in self.weights if each["withdrawn"] == withdrawn), {"until": 0})

    def sample(self, field: str, query: dict[str, str], head: dict[str, Any], values: Any) -> Any:
        """An answer's values; and if it is weighted, their rates and the missing rate."""
        ids, taken = np.array(self.manifest[: len(values)]), self.chosen(query, len(values))
        spec = self.study["fields"][field]
        sound = ~np.isin(ids, head.get("withdrawn", []))
        if "compare_with" in query:
            places = {run: place for place, run in enumerate(ids) if sound[place]}
            partners = np.array([places.get(run - run % self.scenarios, -1) for run in ids])
            kept = values.astype(spec.get("precision", "float32"))
            values, taken = (kept - kept[partners]).astype(float), taken & (partners >= 0)
            self.counts["paired changes"] += 1
        if not (self.weights and "keep_values" in spec and "withdrawn" in head):
            return values[taken], None, 0
        table = np.array(self.version(head["withdrawn"])["rates"])
        rates = table[ids // self.scenarios] * (taken & sound)
        return values[rates > 0], rates[rates > 0], table.sum() - rates.sum()

    def check_weighted(self, names: list[str], array: Any, sample: Any, what: str) -> None:
        values, rates, missing = sample
        self.counts["weighted answers"] += 1
        for name, planes in zip(names, array):
            slack = 1e-5 * name.startswith(("mean", "sd", "exceed", "rate"))
            same = np.isclose(planes[0], weighted(name, values, rates), slack, slack, True)
            self.need(same, "D93 weighted maps", f"{name} of {what}")
            if name.startswith(("level", "rate")):
                upper = weighted(name, values, rates, missing)
                self.need(np.isclose(planes[2], upper, slack, 0, True), "D94 missing rate", what)
                least = np.isclose(planes[1], planes[0], slack, 0, True) | (planes[1] < planes[0])
                self.need(least, "D93 weighted bounds", f"{name} of {what}")
            else:
                inside = (planes[1] <= planes[0]) & (planes[0] <= planes[2])
                tight = planes[2] - planes[1] <= 10 * np.finfo("f4").eps * abs(values).max(0)
                self.need(inside & tight, "D93 weighted bounds", f"{name} of {what}")

    def cells(self, query):
        return np.arange(*map(int, query.get("cells", str(self.study["cells"])).split(":")))

    def kept(self, field: str, head: dict[str, Any], values: Any) -> Any:
        """The runs' values as they are given out, which is as NaN if they have left the field."""
        gone = head.get("withdrawn", []) if self.study["fields"][field].get("keep_values") else []
        return np.where(np.isin(self.manifest[: len(values)], gone)[:, None, None], np.nan, values)

    def check_values(self, field, query, head, array, runs, what):
        wanted = self.kept(field, head, self.truth(field, runs, None, self.cells(query)))
        same = np.array_equal(array, wanted, equal_nan=True)
        self.need(same, "D34 kept values", what)

    def check_gauges(self, field, query, head, array, runs, what):
        def numbers(rows):
            return np.array([[np.inf if v == "never" else v for v in row] for row in rows])

        kind = "f8" if self.study["fields"][field].get("precision") == "float64" else "f4"
        asked = self.study["gauges"], [1, 5, 50, 95, 99]
        cells = [gauge["cell"] for gauge in head["gauges"]]
        self.need((cells, head["percentiles"]) == asked, "D11 answers are complete", what)
        values = self.truth(field, runs, None, np.array(cells, int))
        listed = self.kept(field, head, values)[self.chosen(query, runs)]
        values, rates, _ = self.sample(field, query, head, values)
        rates = np.ones(len(values)) if rates is None else rates
        for index, gauge in enumerate(head["gauges"]):
            same = np.array_equal(
                numbers(gauge["values"]).astype(kind), listed[:, :, index].T, True
            )
            self.need(same, "D31 exact statistics", what)
            shown = numbers(gauge["quantiles"]).astype(kind)
            if not len(values):
                self.need(np.isnan(shown), "D31 no runs gives NaN", what)
                continue
            exact = [weighted(f"p{p:g}", values[:, :, index], rates) for p in head["percentiles"]]
            self.need(np.array_equal(shown, exact), "D31 exact statistics", what)

    def check_maps(self, field, query, head, array, runs, what):
        cells = self.cells(query)
        # 0.4.0 gave no digest, and only estimated the maps of a kept field.
        exact = "manifest_digest" in head and "keep_values" in self.study["fields"][field]
        for first in range(0, len(cells), 1000):
            part = slice(first, first + 1000)
            values = self.truth(field, runs, head["steps"], cells[part])
            values, rates, missing = sample = self.sample(field, query, head, values)
            if rates is not None:
                totals = head["counted_rate"], head["missing_rate"]
                self.need(totals == (rates.sum(), missing), "D94 missing rate", what)
            if not len(values):
                self.check_empty(head["statistics"], array, missing, what)
            elif rates is not None:
                self.check_weighted(head["statistics"], array[..., part], sample, what)
            else:
                self.check_statistics(head["statistics"], array[..., part], values, what)
                if exact:
                    self.check_exact(field, head["statistics"], array[..., part], values, what)
        choice = query.get("scenario"), "compare_with" in query, *head.get("withdrawn", [])
        for s, step in enumerate(head["steps"]):
            for c in range(0, len(cells), 9):
                key = field, exact, choice, head["epoch"], step, cells[c]
                bits = array[:, :, s, c].tobytes()
                self.counts["series read twice"] += key in self.bits
                self.need(self.bits.setdefault(key, bits) == bits, "D10 same bits", what)

    def check_exact(self, field: str, names: list[str], array: Any, values: Any, what: str) -> None:
        """Where doubles were rounded, an interval reaches one float further, to hold those too."""
        rounded = self.study["fields"][field].get("precision") != "float64"
        ordered = np.sort(values, 0)
        self.counts["exact series"] += values[0].size
        for name, planes in zip(names, array):
            if name[0] == "p":
                low = high = exact = ordered[math.ceil(int(name[1:]) * len(values) / 100) - 1]
                if rounded:
                    low, high = (np.nextafter(exact.astype("f4"), end) for end in _ENDS)
                same = (planes[0] == exact) & (low <= planes[1]) & (planes[2] <= high)
                self.need(same, "D92 exact maps", f"{name} of {what}")
            elif name.startswith("exceed"):
                excess = planes[:3] - (values > 0.5).mean(0)
                ties = (values == 0.5).mean(0) * rounded  # as sent, they may have been above it
                near = (excess > -1e-6).all(0) & (excess[:2] < 1e-6) & (excess[2] < ties + 1e-6)
                self.need(near, "D92 exact maps", f"{name} of {what}")

    def check_statistics(self, names, array, values, what):
        runs, ordered, stated = len(values), np.sort(values, 0), self.study.get("error")
        self.counts["series"] += values[0].size
        levels = sorted((int(name[1:]), i) for i, name in enumerate(names) if name[0] == "p")
        rising = np.stack([ordered[0], *(array[i, 0] for _, i in levels), ordered[-1]])
        self.need(rising[:-1] <= rising[1:], "D31 percentiles keep their order", what)
        for name, (estimate, lower, upper, bound) in zip(names, array.astype(float)):
            label = f"{name} of {what}"
            if name in ("min", "max"):
                self.need(
                    estimate == ordered[0 if name == "min" else -1], "D31 exact statistics", label
                )
            elif name in ("mean", "sd"):
                exact = values.mean(0) if name == "mean" else values.std(0)
                self.need(abs(estimate - exact) <= bound + 1e-12, "D33 moments", label)
                binary = np.isin(values, (0, 1)).all(0)  # these show one run too many or too few
                self.need(abs(estimate - exact)[binary] < 1e-4, "B13 exactly the manifest", label)
            elif name.startswith("exceed"):
                share = (values > 0.5).mean(0)
                self.need(
                    (lower <= share + 1e-6) & (share <= upper + 1e-6),
                    "D29 intervals and bounds",
                    label,
                )
                if stated and np.isfinite(values).all() and not (values == 0.5).any():
                    self.need(abs(estimate - share) < 1e-6, "B13 exactly the manifest", label)
            else:
                p = int(name[1:])
                k = math.ceil(p * runs / 100)
                self.need(
                    (lower <= ordered[k - 1]) & (ordered[k - 1] <= upper),
                    "D29 intervals and bounds",
                    label,
                )
                below, up_to = (values < estimate).sum(0), (values <= estimate).sum(0)
                error = np.maximum(below / runs - p / 100, p / 100 - up_to / runs)
                self.need(
                    error <= bound + 1e-6, "D29 intervals and bounds", f"rank error of {label}"
                )
                off = np.maximum(k - up_to, below + 1 - k)  # in places from the exact percentile
                self.need(
                    off <= bound * runs + 1e-3, "D29 intervals and bounds", f"place of {label}"
                )
                if stated and p != 33:
                    allowed = stated * {1: 0.2, 5: 0.5, 50: 1}[min(p, 100 - p)] / 100
                    self.need(
                        (off <= allowed * runs + 1e-3) & (bound <= allowed + 1e-6),
                        "D30 stated error",
                        label,
                    )


def check(home):
    checker = Checker(Path(home))
    with np.errstate(all="ignore"):
        return checker.check(), dict(checker.counts)
