"""`quorra import`: counts runs that have already finished. docs/guide/import.md is the guide."""

from __future__ import annotations

import collections
import contextlib
import copy
import itertools
import json
import os
import signal
import sys
import tempfile
import warnings
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

from quorra._api import Api
from quorra._attempts import Attempts
from quorra._command import run_program
from quorra._definition import as_toml, export_and_stop, give_table, lock_folder
from quorra._samples import Table
from quorra.errors import BadInput, QuorraError, RunsFailed
from quorra.feed import import_files, import_keys, import_timing
from quorra.feed.import_files import Finished, Row, warn
from quorra.feed.import_kept import KeptRuns, origin_in
from quorra.feed.import_matching import Matching
from quorra.feed.import_record import FOLDER, Entry, Record, begin_attempts, without_the_taken
from quorra.feed.import_servers import take_servers
from quorra.feed.import_table import InputTable, as_inputs
from quorra.feed.import_workers import (
    Workers,
    despite_crashes,
    from_a_sample,
    load_readers,
    read_contents,
    send_files,
    usual_workers,
)
from quorra.feed.main import decoded, read_sources
from quorra.feed.series import Writers
from quorra.feed.source import Source

_INCOMPLETE, _REFUSED, _INTERRUPTED = 1, 2, 130  # as for the other commands
_MOST_LISTED = 10
_PAGE = 1000


def _progress(what: str, total: int) -> Any:
    """It shows only on a terminal."""
    from tqdm import tqdm

    tqdm.monitor_interval = 0  # a thread of its own could hold a lock when the workers fork
    return tqdm(desc=what, total=total, unit=" runs", disable=None, leave=False)


def _merged(keys: dict[str, Any], over: dict[str, Any]) -> dict[str, Any]:
    both = (name for name in over if isinstance(keys.get(name), dict) and name != "time")
    return keys | over | {name: _merged(keys[name], over[name]) for name in both}


def _without_none(keys: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in keys.items() if value is not None}


def _with_paths_from(home: Path, keys: dict[str, Any]) -> dict[str, Any]:
    def placed(name: str, value: Any) -> Any:
        if name in ("file", "table") and isinstance(value, str):
            return str(home / value)
        return _with_paths_from(home, value) if isinstance(value, dict) else value

    return {name: placed(name, value) for name, value in keys.items()}


def _check_partial(keys: dict[str, Any], file: str) -> None:
    """The rest is checked when the study is started."""
    tables = {name: keys.get(name, {}) for name in ("runs", "fields", "mesh", "design", "weights")}
    if isinstance(tables["fields"], dict):
        tables |= {f"fields.{name}": one for name, one in tables["fields"].items()}
    for name in (name for name, one in tables.items() if not isinstance(one, dict)):
        raise BadInput(f"{file}: {name} must be a table, written [{name}].")
    plans = {"parameters", "scenarios"} & keys.keys() or tables["design"].keys() - {"text"}
    if plans and "count" not in tables["runs"]:
        raise BadInput(
            f"{file} chooses the runs' inputs, but has no runs.count.\n  Add that. Or leave out "
            "[parameters], [scenarios] and [design], and give the inputs with --table."
        )


class _Import:
    """`job` is what src/cli/import.cpp makes.

    A study that it begins gets a row of its table for each file. Any other has runs of its own,
    and the files must say which they are.
    """

    def __init__(self, job: dict[str, Any], at_exit: contextlib.ExitStack) -> None:
        self._job, self._at_exit = job, at_exit
        self._directory = Path(job["dir"]).resolve()
        self._folder = self._directory / FOLDER
        _check_partial(job["keys"], job["study_file"])
        job["keys"] = _with_paths_from(Path(job["study_file"]).absolute().parent, job["keys"])
        lock_folder(self._folder, "an import")
        if (self._directory / "identity").exists() and not job["has_begun"]:
            raise BadInput(f"a study has just begun in {self._directory}. Repeat the command.")
        self._record = self._saved_record()
        is_planned = "count" in job["keys"].get("runs", {})
        self._has_own_file = is_planned or (job["has_begun"] and not self._record.keys)
        self._fields: list[str] = job["fields"] or self._record.fields
        if not (job["fields"] or job["from"]):
            self._recall_options()
        weights = job["keys"].get("weights", {})
        self._weights: list[str] = [] if "table" in weights else weights.get("columns", [])
        self._columns: list[str] | None = None  # the study's inputs, once it has any runs
        self._rows: dict[int, list[Entry]] = {}  # the entries that each row of the table may name
        self._left_out: list[tuple[Finished, str]] = []
        self._are_ours: Callable[[], bool] = bool  # the servers
        self._will_stop = self._has_any_ids = False

    def _recall_options(self) -> None:
        record = self._record
        if record.other_fields:
            raise BadInput(
                f"earlier imports gave both --field {' '.join(record.fields)} and --field "
                f"{' '.join(record.other_fields)}.\n  Say with --field which these files need."
            )
        self._job |= {name: it for name, it in record.options.items() if not self._job[name]}

    def _note_options(self, have_counted: bool) -> None:
        """Those of an import in which no run has counted may have been a mistake."""
        record = self._record
        if not (record.fields and have_counted):
            record.fields = self._fields_of_files()
            record.options = {name: self._job[name] for name in ("ids", "ended")}

    def _fields_of_files(self) -> list[str]:
        return self._fields

    def run(self) -> int:
        found = self._find()
        has_table = "table" in self._job and not self._has_own_file
        table = (
            InputTable(self._job["table_file"], self._table_rows(), found) if has_table else None
        )
        self._examine(found)
        self._start(found)
        counted = self._counted() if self._job["has_begun"] or self._has_own_file else set()
        self._forget_the_taken()
        without_files = self._rows_without_files(found, table)
        self._read(found, counted)
        before = counted
        while True:
            runs = self._give_ids(found + without_files, counted)
            waiting = {run: one for run, one in runs.items() if run not in counted}
            errors = {run: BadInput(one.fault) for run, one in waiting.items() if one.fault}
            sound = {run: one for run, one in waiting.items() if not one.fault}
            failures = errors | (self._send(sound, counted) if sound else {})
            counted = self._counted()
            if not self._forget_the_taken():
                break
        failures = {run: error for run, error in sorted(failures.items()) if run not in counted}
        self._left_out += ((runs[run], _reason(error)) for run, error in failures.items())
        self._left_out += ((one, one.fault) for one in without_files if one.fault)
        failed = [
            *failures,
            *(it.run for it in self._record.entries if not it.digest and it.run not in counted),
        ]
        if not self._job["has_command"]:  # or its launcher may yet make them
            for first in range(0, len(failed), _PAGE):
                self._api().json("/v1/cancellations", {"runs": failed[first : first + _PAGE]})
        total = self._api().json("/v1/status")["committed"]
        old = len(runs.keys() & before)
        new = len(runs) - old - len(failures)
        if new and not self._job["from"] and {*self._fields} != {*self._record.fields}:
            self._record.other_fields = self._fields
            self._record.save(self._folder / "runs.json")
        self._report(new, old, total)
        return _INCOMPLETE if self._left_out else 0

    def _start(self, found: list[Finished]) -> None:
        """A new study that the import numbers starts only once it has rows."""
        is_up = self._job["has_begun"] and self._api().is_running()
        self._are_ours = take_servers(self._directory, is_up, self._at_exit)
        if is_up:
            self._stop_at_exit()
        if self._has_own_file:
            self._start_own(is_up)
            self._weights = []
        elif self._job["has_begun"]:
            self._record.keys = self._keys(self._record.keys)
            self._start_ours(self._saved_record())
        elif self._job["keys"].get("weights", {}).get("withdrawn"):
            raise BadInput(
                "weights.withdrawn names runs that the import has yet to number.\n  Import the "
                "files without it, and find each one's run with `quorra runs`."
            )
        else:
            self._record.keys = self._keys(self._keys_shown_by(found))

    def _forget_the_taken(self) -> bool:
        """Returns whether a solver had used any file's id. That file then needs another."""
        entries = self._record.entries
        self._record.entries = without_the_taken(entries, self._directory)
        return len(self._record.entries) < len(entries)

    def _saved_record(self) -> Record:
        return Record.read(self._folder / "runs.json") if self._job["has_begun"] else Record()

    def _api(self) -> Api:
        return Api.of_directory(self._directory, None)

    def _counted(self) -> set[int]:
        return set(self._api().json("/v1/manifest")["run_ids"])

    def _find(self) -> list[Finished]:
        are_folders = any(":" in _after_name(one).partition("@")[0][1:] for one in self._fields)
        return import_files.find_runs(self._job["patterns"], are_folders, self._directory)

    def _field_options(self, found: Finished) -> list[str]:
        """As the feed takes them. It is told the name of a run's only file apart from these."""
        if os.path.isdir(found.path):
            return self._fields
        options = []
        for text in self._fields:
            name, rest = _name_in(text), _after_name(text)
            options.append(f"{name}=-{':' * (rest[:1] not in '@:')}{rest}")
        return options

    def _keys_shown_by(self, found: list[Finished]) -> dict[str, Any]:
        given = self._job["keys"]
        made = {"derive", "expression", "total"}
        sent = [name for name, one in given.get("fields", {}).items() if not made & one.keys()]
        load_readers(found[0].files(self._within(found[0])))
        self._fields = self._fields or sent
        if not self._fields:
            self._fields = [from_a_sample(import_keys.only_field, found, self._job["ids"])]
        options = self._field_options(found[0])
        sources = [Source.without_study(text) for text in options]
        if {"cells", "nodes"} & given.keys() and "steps" in given:
            return {"fields": {one.field: {} for one in sources}}
        mesh_file = self._folder / "mesh.vtu"
        keys = from_a_sample(import_keys.keys_of, found, options, self._job, mesh_file)
        return {name: keys[name] for name in keys if name != "cells" or "nodes" not in given}

    def _keys(self, known: dict[str, Any]) -> dict[str, Any]:
        given = {name: one for name, one in self._job["keys"].items() if name != "design"}
        keys = _merged({"name": _as_text(self._directory.name)} | known, given)
        for name in map(_name_in, self._fields):
            keys["fields"][name] = keys["fields"].get(name, {}) | self._job["of_new_fields"]
        return json.loads(json.dumps(keys, default=str), object_hook=_without_none)

    def _table_rows(self) -> list[Row]:
        names, *rows = self._job["table"]
        return [dict(zip(names, row)) for row in rows]

    def _rows_without_files(
        self, found: list[Finished], table: InputTable | None
    ) -> list[Finished]:
        """Gives each file its inputs. The other rows matter only if the runs have weights."""
        if not table:
            return []
        others = table.give_inputs(found, self._columns)
        self._rows = table.entries_by_row(self._record.entries)
        return others if self._weights else []

    def _stop_at_exit(self) -> None:
        def stop() -> None:
            if self._are_ours():
                export_and_stop(self._directory)

        if not self._will_stop:
            self._at_exit.callback(stop)
            self._will_stop = True

    def _start_own(self, is_up: bool) -> None:
        if self._job["of_new_fields"] or self._job["keys"] and "runs" not in self._job["keys"]:
            raise BadInput(
                f"the study in {self._directory} has a whole study file of its own.\n  Put its "
                "keys there, and leave out --absolute-error, --missing and any other --study."
            )
        if self._job["study_file"]:
            run_program(self._directory, "up", self._job["study_file"])
        elif not is_up:
            run_program(self._directory, "server")
        self._stop_at_exit()

    def _start_ours(self, before: Record) -> None:
        """The record is saved first, so that no run's id is given twice."""
        entries = self._record.entries
        names = [*dict.fromkeys(name for entry in entries for name in entry.inputs)]
        rows = [[_as_text(it.first_name), *(it.inputs.get(n, "") for n in names)] for it in entries]
        self._record.save(self._folder / "runs.json")
        try:
            keys, table = as_toml(self._record.keys), Table(["file", *names], rows)
            published = give_table(self._folder, keys, table, as_toml(before.keys))
        except BadInput:
            before.save(self._folder / "runs.json")
            raise
        self._columns, self._weights = published.columns[1:], published.weights
        self._stop_at_exit()

    def _own_runs(self) -> list[Row]:
        return [
            {"run": str(run["run"])} | {name: str(it) for name, it in run["parameters"].items()}
            for run in self._api().runs()
        ]

    def _ids_in_own(self, found: list[Finished], counted: set[int]) -> Callable[[Finished], int]:
        own = self._own_runs()
        if len(own[0]) == 1 and not (found[0].filled or self._job["has_command"]):
            if "table" not in self._job:  # the runs are all alike, so any id will do
                self._has_any_ids = True
                begin_attempts(self._directory)
                taken = counted | {entry.run for entry in self._record.entries}
                free = (run for run in itertools.count() if run not in taken)
                return lambda _: next(free)
        if "table" in self._job:
            given = import_files.rows_of(found, self._table_rows(), self._job["table_file"])[0]
            for one, row in zip(found, given):
                one.filled = {name: value for name, value in row.items() if name in own[0]}
                one.otherwise = []
            if not found[0].filled:
                raise BadInput(
                    f"{self._job['table_file']} has none of the study's columns: "
                    f"{', '.join(own[0])}.\n  Add the column run, with each file's run."
                )
        for one, row in zip(found, import_files.rows_of(found, own, "the study's table")[0]):
            one.inputs = {"run": row["run"]}
        return lambda one: int((one.inputs or {})["run"])

    def _new_row(self, found: Finished) -> int:
        if self._columns is not None and (found.inputs or {}).keys() != {*self._columns}:
            raise BadInput(
                f"the study's runs have the inputs {self._columns}, and {found.shown} would have "
                f"{list(found.inputs or {})}.\n  Nothing was imported. Give a --table with the "
                "same columns, or another --dir."
            )
        return len(self._record.entries)

    def _within(self, found: Finished) -> list[str]:
        is_folder = os.path.isdir(found.path)
        return [Source.without_study(text).files for text in self._fields if is_folder]

    def _examine(self, found: list[Finished]) -> None:
        """A file is read for its digest only if it is new, or its size or times have changed."""
        known = {
            (path, entry.last_stamp or entry.stamp): entry.digest
            for entry in self._record.entries
            for path in (entry.path, *entry.former_paths)
        }
        within = self._within(found[0])

        def look(one: Finished) -> str:
            try:
                if not (files := one.files(within)):
                    return "it has none of the fields' files." if within else "it is no file."
                one.examine(files)
                one.digest = known.get((one.path, one.stamp)) or import_files.digest_of_all(files)
                return "" if one.size else "it is empty."
            except (OSError, BadInput) as error:
                return _reason(error)

        threads = ThreadPoolExecutor(len(os.sched_getaffinity(0)))
        with contextlib.ExitStack() as stack:
            stack.callback(threads.shutdown, cancel_futures=True)
            bar = stack.enter_context(_progress("checking", len(found)))
            for one, fault in zip(found, threads.map(look, found)):
                one.fault = fault
                bar.update()
        if all(one.fault for one in found) and not self._job["has_begun"]:
            raise BadInput(f"{found[0].shown}: {found[0].fault}")

    def _describe_fields(self) -> None:
        """Adds their `cells` to the job, and the `dry_values` that a file may hold for NaN."""
        keys = self._job["keys"] if self._has_own_file else self._record.keys
        fields = self._job.get("stored_fields") or keys.get("fields", {})
        self._job["dry_values"], self._job["cells"] = collections.defaultdict(list), {}
        for name, one in fields.items():
            self._job["dry_values"][name] = [
                one[it] for it in ("missing", "fill_value") if it in one
            ]
            place = keys.get("places", {}).get(one.get("place"), keys)
            self._job["cells"][name] = one.get("cells") or place.get("cells") or place.get("nodes")

    def _read(self, found: list[Finished], counted: set[int]) -> None:
        """Gives each its contents, which are known if it has the bytes of a counted run."""
        known = {it.digest: it for it in self._record.entries if it.run in counted and it.timings}
        for one in (one for one in found if one.digest in known):
            one.contents = known[one.digest].contents()
        unread = [at for at, one in enumerate(found) if not (one.contents.values or one.fault)]
        if not unread:
            return
        self._choose_fields()
        self._describe_fields()
        options, cores = self._field_options(found[0]), len(os.sched_getaffinity(0))
        load_readers(found[0].files(self._within(found[0])))

        def read(workers: Workers, indices: list[int]) -> None:
            indices = [index for index in indices if not found[index].contents.values]
            futures = [workers.submit(read_contents, it, found[it], options) for it in indices]
            for index, future in zip(indices, futures):
                found[index].contents = future.result()
                bar.update()

        with _progress("comparing", len(unread)) as bar:
            count = min(self._job["jobs"] or cores, cores)
            for index, error in despite_crashes(self._job, count, unread, read).items():
                found[index].fault = str(error)

    def _give_ids(self, found: list[Finished], counted: set[int]) -> dict[int, Finished]:
        before, entries = copy.deepcopy(self._record), self._record.entries
        new_id = self._ids_in_own(found, counted) if self._has_own_file else self._new_row
        # A folder without output may be no run, unless a row says that it is.
        strays = [one for one in found if one.path and not one.stamp and one.inputs is None]
        runs = [one for one in found if one.stamp or one.inputs is not None]
        matching = Matching(entries, counted, new_id, self._job["as_new"], self._weights)
        matching.match(runs, self._rows)
        self._left_out = [(one, one.fault) for one in strays] + matching.doubts
        for entry in entries:
            entry.has_any_id |= self._has_any_ids and entry.run not in counted
        self._note_options(any(entry.run in counted for entry in entries))
        if not self._has_own_file and (len(entries) > len(before.entries) or matching.reweighted):
            self._start_ours(before)
        elif entries:
            self._record.save(self._folder / "runs.json")
        else:
            raise BadInput(f"{self._left_out[0][0].shown}: {self._left_out[0][1]}")
        if matching.reweighted:
            warn(f"the weights of {matching.reweighted} earlier runs have changed, as given.")
        needed = max(matching.runs, default=0) + 1
        if needed > self._api().json("/v1/status")["settings"]["run_count"]:
            self._api().json("/v1/settings", {"run_count": needed})
        return matching.runs

    def _choose_fields(self) -> None:
        if not self._fields:
            fields = self._api().json("/v1/study")["fields"]
            self._fields = [one["name"] for one in fields if not one["derived"]]
            if self._record.entries and not self._job["from"]:
                warn(f"the earlier imports' --field is unknown, so it is {' '.join(self._fields)}.")

    def _notes_attempts(self) -> bool:
        return any(entry.has_any_id for entry in self._record.entries)

    def _feeds_job(self, found: Finished) -> dict[str, Any]:
        self._choose_fields()
        options = [f"--field={text}" for text in self._field_options(found)]
        options += [f"--{name}={self._job[name]}" for name in ("ids", "ended") if self._job[name]]
        with tempfile.TemporaryDirectory() as folder:
            options += ["--own-files", f"--describe-in={folder}", *self._job["for_the_feed"]]
            job = decoded(json.loads(run_program(self._directory, "feed", *options)))
            read_sources(job)  # a mistake in them is then reported once
        return job | {"writers": Writers(), "has_any_ids": self._notes_attempts()}

    def _misfits(
        self, runs: dict[int, Finished], counted: set[int], fields: dict[str, Any]
    ) -> dict[int, BaseException]:
        """Those whose times or length are unlike the others', where the feed cannot tell."""
        errors: dict[int, BaseException] = {}
        sent = [it.timings for it in self._record.entries if it.run in counted]
        for source in map(Source.without_study, self._field_options(next(iter(runs.values())))):
            name, field = source.field, fields[source.field]
            if field["any_times"] or source.by_time or (source.only_last and self._job["ended"]):
                continue
            timings = {run: one.contents.timings.get(name) for run, one in runs.items()}
            new = {run: import_timing.Timing(*it) for run, it in timings.items() if it}
            old = [import_timing.Timing(*it[name]) for it in sent if name in it]
            if new:
                whys = import_timing.misfits(name, new, old, source.only_last, "time" in field)
                errors |= {run: BadInput(why) for run, why in whys.items()}
        return errors

    def _send(self, runs: dict[int, Finished], counted: set[int]) -> dict[int, BaseException]:
        """Returns why each that failed did."""
        first = next(iter(runs.values()))
        job, within = self._feeds_job(first), self._within(first)
        count = min(self._job["jobs"] or usual_workers(job["fields"].values()), len(runs))
        load_readers(first.files(within))
        errors = self._misfits(runs, counted, job["fields"])
        # The first run to count binds the others to its units, so the commonest go first.
        by_units = collections.defaultdict(list)
        for run in (run for run in runs if run not in errors):
            by_units[tuple(runs[run].contents.units)].append(run)

        def send(workers: Workers, ids: list[int]) -> None:
            arguments = {run: (runs[run], within) for run in ids}
            errors.update(self._attempt(workers, send_files, arguments, bar))

        with _progress("importing", len(runs)) as bar:
            for alike in sorted(by_units.values(), key=len, reverse=True):
                errors.update(despite_crashes(job, count, alike, send))
        return errors

    def _attempt(
        self, executor: Executor, call: Callable[..., None], arguments: dict[int, Any], bar: Any
    ) -> dict[int, BaseException]:
        attempts = Attempts(self._api(), executor, False, (BadInput,), lambda _: bar.update())
        try:
            attempts.make(call, list(arguments), list(arguments.values()).__getitem__)
        except RunsFailed as failure:
            return failure.errors
        return {}

    def _report(self, new: int, old: int, total: int) -> None:
        lines = [f"{one.shown}: {why}" for one, why in self._left_out]
        listing = self._folder / "left-out.txt"
        listing.write_bytes(os.fsencode("".join(f"{line}\n" for line in lines)))
        for line in lines[:_MOST_LISTED]:
            print(f"error: {line}", file=sys.stderr)
        if len(lines) > _MOST_LISTED:
            print(f"{listing} has all {len(lines)}.", file=sys.stderr)
        print(
            f"{_as_text(self._directory.name)}: {new} runs imported, {old} had counted before, "
            f"{len(lines)} left out. The maps have {total} runs.",
            flush=True,
        )
        if not self._are_ours():
            print("Its servers were up, and still are. `quorra down` stops them.", flush=True)
        if not (total or self._has_own_file):
            print(f"If {self._folder}/study.toml is wrong, use another --dir.", file=sys.stderr)


class _ImportOfKept(_Import):
    """With --from."""

    _kept: KeptRuns

    def _find(self) -> list[Finished]:
        source = Path(self._job["from"]).resolve()
        is_up = Api.of_directory(source, None).is_running()
        if (are_ours := take_servers(source, is_up, self._at_exit))():
            if not is_up:
                run_program(source, "server")
            self._at_exit.callback(lambda: are_ours() and run_program(source, "down"))
        self._kept = KeptRuns(source, self._job["fields"])
        self._fields = self._kept.chosen
        if self._kept.is_weighted() and "weights" not in self._job["keys"] | self._record.keys:
            raise BadInput(
                f"the runs of {source} have weights, which the maps would lose.\n  Give the new "
                "study its [weights] in a study file, with --study."
            )
        found = self._kept.found()
        for one in found:
            one.inputs = as_inputs(one.inputs or {}, ["file"])
        return found

    def _fields_of_files(self) -> list[str]:
        return self._kept.fields_of_files()

    def _examine(self, found: list[Finished]) -> None:
        """They have no files here."""

    def _rows_without_files(self, *_: Any) -> list[Finished]:
        missing = self._kept.missing() if self._weights else []
        if self._job["has_begun"]:  # its own runs may come back, and it has their rates
            own = origin_in(self._api().json("/v1/study"))
            missing = [one for one in missing if not one.origin.startswith(own)]
        for one in missing:
            one.inputs = as_inputs(one.inputs or {}, ["file"])
        return missing

    def _keys_shown_by(self, found: list[Finished]) -> dict[str, Any]:
        return self._kept.keys(self._job.get("mesh"), self._folder / "mesh.vtu")

    def _ids_in_own(self, found: list[Finished], counted: set[int]) -> Callable[[Finished], int]:
        if len(self._own_runs()[0]) > 1 or self._job["has_command"]:
            raise BadInput(
                f"the study in {self._directory} has inputs or a command of its own, so it cannot "
                "take another's runs.\n  Import both studies into a new --dir."
            )
        return super()._ids_in_own(found, counted)

    def _read(self, found: list[Finished], counted: set[int]) -> None:
        if self._job["has_begun"] or self._has_own_file:
            keys = self._job["keys"] if self._has_own_file else self._record.keys
            self._kept.check_fits(self._api().json("/v1/study"), keys.get("fields", {}))
        self._describe_fields()
        known = {it.origin: it.contents() for it in self._record.entries if it.run in counted}
        for one in (one for one in found if not one.contents.values):
            dry_values = self._job["dry_values"]
            one.contents = known.get(one.origin) or self._kept.contents_of(one, dry_values)

    def _send(self, runs: dict[int, Finished], counted: set[int]) -> dict[int, BaseException]:
        study, centres = self._api().json("/v1/study"), self._kept.centres()
        count = self._job["jobs"] or usual_workers(study["fields"])
        rest = self._directory, centres, self._notes_attempts()
        arguments = {run: (one, *rest) for run, one in runs.items()}
        with _progress("importing", len(runs)) as bar, ThreadPoolExecutor(count) as threads:
            return self._attempt(threads, self._kept.send, arguments, bar)


def _name_in(field: str) -> str:
    return field.partition("=")[0].partition("@")[0]


def _after_name(field: str) -> str:
    """All of a --field that follows FIELD=, or the @STEPS of one that has no array."""
    name, equals, rest = field.partition("=")
    return rest if equals else "".join(name.partition("@")[1:])


def _as_text(name: str) -> str:
    """A file's name may be in any encoding, and a table is in UTF-8."""
    return os.fsencode(name).decode(errors="backslashreplace")


def _reason(error: BaseException) -> str:
    return str(error) if isinstance(error, (QuorraError, OSError)) else repr(error)


def main(descriptor: str) -> int:
    """That file has the JSON that src/cli/import.cpp makes. Returns the exit code."""
    with open(int(descriptor), "rb") as stream:
        job = decoded(json.load(stream))
    job["keys"] = json.loads(os.fsencode(job["keys"]))  # these two are in UTF-8 in any locale
    if "table" in job:
        job["table"] = [[os.fsencode(text).decode() for text in row] for row in job["table"]]
    for name in "QUORRA_RUN", "QUORRA_CLAIM", "QUORRA_RESTART_DIR", "QUORRA_WORK_DIR":
        os.environ.pop(name, None)
    os.environ.update(HDF5_USE_FILE_LOCKING="FALSE", NCRCENV_IGNORE="1")
    warnings.formatwarning = lambda message, *_, **__: f"warning: {message}\n"
    for number in signal.SIGTERM, signal.SIGHUP:
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, signal.default_int_handler)
    try:
        with contextlib.ExitStack() as at_exit:
            return (_ImportOfKept if job["from"] else _Import)(job, at_exit).run()
    except KeyboardInterrupt:
        print("Interrupted. Give the same command again to go on.", file=sys.stderr)
        return _INTERRUPTED
    except ImportError as error:
        why = f"{sys.executable} lacks {error.name}.\n  Install that, or set QUORRA_PYTHON."
    except (QuorraError, OSError) as error:
        why = str(error)
    print(f"error: {why}", file=sys.stderr)
    return _REFUSED
