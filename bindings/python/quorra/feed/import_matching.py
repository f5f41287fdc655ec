"""Which file is which run. journal/import.md says why these are the rules.

A run that has counted keeps the facts of the file that it was sent from. Only that very file is
the same run for certain. Equal contents raise a doubt, which --as-new always lifts.
"""

from __future__ import annotations

import bisect
import collections
import os
from typing import Any, Callable, Collection, Iterator

from quorra.feed.import_contents import are_rounded_alike
from quorra.feed.import_files import Finished, Row, are_equal
from quorra.feed.import_record import Entry

_AS_NEW = "If it is a further run, give --as-new, with only such files."


class Matching:
    """Finds the entry of each run that was found, or adds one with the id that `new_id` gives.

    `weights` are the inputs that are only weights. If the study has any, each run that is left out
    gets an entry too, so that its rate is known to be missing.

    Attributes:
        runs: what was found, by the id of its run. Those that have a `fault` are not to be sent.
        doubts: why each of the others is left out.
        reweighted: how many entries have taken other weights from the table.
    """

    def __init__(
        self,
        entries: list[Entry],
        counted: Collection[int],
        new_id: Callable[[Finished], int],
        as_new: bool,
        weights: Collection[str] = (),
    ) -> None:
        self.runs: dict[int, Finished] = {}
        self.doubts: list[tuple[Finished, str]] = []
        self.reweighted = 0
        self._entries, self._counted, self._new_id, self._as_new = entries, counted, new_id, as_new
        self._weights = weights
        self._by: dict[tuple[str, Any], list[Entry]] = collections.defaultdict(list)
        self._by_mean: list[tuple[float, int, Entry]] = []
        self._roundings: set[float] = set()
        self._rows_are_keys = True
        for entry in entries:
            self._index(entry)

    def match(self, found: list[Finished], rows: dict[int, list[Entry]] | None = None) -> None:
        """`rows` has the entries that each row of the table may name, whatever their inputs."""
        self._by |= {("row", row): entries for row, entries in (rows or {}).items()}
        for key in "origin", "path", "inode":
            found = [one for one in found if not self._recognise(one, key)]
        # A second batch may have the first one's names and inputs, which its wet runs then show.
        self._rows_are_keys = not any(
            it.run in self._counted and it.values != one.contents.values
            for one in found
            if one.path and not one.fault
            for it in self._of_row(one)
        )
        for one in sorted(found, key=lambda one: not one.path):
            if doubt := self._place(one):
                self.doubts.append((one, doubt))

    def _index(self, entry: Entry) -> None:
        for key in "digest", "values", "path", "name", "run", "inode", "origin":
            self._by[key, getattr(entry, key)].append(entry)
        for path in entry.former_paths:
            self._by["path", path].append(entry)
        if entry.sketches:
            rounding, mean, *_ = entry.sketches[0]
            self._roundings.add(rounding)
            bisect.insort(self._by_mean, (mean, len(self._by_mean), entry))

    def _with(self, key: str, value: Any) -> list[Entry]:
        """One that had not counted may have taken another file since it was indexed."""
        entries = self._by[key, value] if value else []
        return [it for it in entries if key == "path" or getattr(it, key) == value]

    def _other_input(self, entry: Entry, one: Finished) -> str:
        """The name of one that differs, if any does."""
        given = (it for it in (one.inputs or {}).items() if it[0] not in self._weights)
        return next((it for it, now in given if not are_equal(now, entry.inputs.get(it, ""))), "")

    def _of_row(self, one: Finished) -> list[Entry]:
        entries = self._by["row", one.row] + self._with("origin", one.origin)
        return [it for it in entries if it.run not in self.runs and not self._other_input(it, one)]

    def _recognise(self, one: Finished, key: str) -> bool:
        """Whether it is the very file of an entry."""
        own = [it for it in self._with(key, getattr(one, key)) if it.is_of(one)]
        own = [it for it in own if it.run not in self.runs]
        own = [it for it in own if it.run in self._counted] or own
        if same := [it for it in own if not self._other_input(it, one)]:
            self._take(same[0], one)
        elif own and (own[0].run in self._counted or not self._as_new):
            name = self._other_input(own[0], one)
            was, now = own[0].inputs.get(name), (one.inputs or {})[name]
            why = f"it is run {own[0].run}, whose {name} was {was}, and cannot become {now}."
            self.doubts.append((one, why if own[0].run in self._counted else f"{why} {_AS_NEW}"))
        else:
            return False
        return True

    def _take(self, entry: Entry, one: Finished) -> None:
        if entry.run not in self._counted:
            entry.take(one)
            self._index(entry)
        elif entry.is_of(one):
            entry.note(one)
        self.runs[entry.run] = one
        self._reweight(entry, one.inputs or {})

    def _reweight(self, entry: Entry, row: Row) -> None:
        given = {name: row[name] for name in self._weights if name in row}
        if not all(are_equal(now, entry.inputs.get(it, "")) for it, now in given.items()):
            entry.inputs = entry.inputs | given
            self.reweighted += 1

    def _add(self, one: Finished) -> Entry:
        self._entries.append(entry := Entry(self._new_id(one), one.name, dict(one.inputs or {})))
        entry.name = one.name
        self._by["row", one.row] += [entry] * (one.row is not None)
        return entry

    def _place(self, one: Finished) -> str:
        """Returns the doubt, if there is one."""
        if not one.path:
            return self._place_row(one)
        if one.inputs and "run" in one.inputs:
            return self._place_numbered(one, int(one.inputs["run"]))
        of_row = self._of_row(one)
        has_key = bool((one.inputs or {}).keys() - self._weights)  # so its row has more than a name
        copied = [it for it in of_row if it.run in self._counted and it.digest == one.digest]
        if copied and has_key and self._rows_are_keys and not self._as_new:
            self._take(copied[0], one)
            return ""
        moved = [it for it in self._with("name", one.name) if not os.path.lexists(it.path)]
        moved = [it for it in moved if it.path and not self._other_input(it, one)]
        earlier = [it for it in self._with("path", one.path) + moved if it.run not in self.runs]
        if one.fault:  # with other inputs it is another run, and cannot be an old one's copy
            earlier = [it for it in earlier if not self._other_input(it, one)]
        twins = [] if one.fault else [*self._twins(one)]
        alike = [it for it, _ in twins if self._is_free(it)]
        alike = [it for it in alike if not (self._as_new and os.path.lexists(it.path))]
        alike += self._with("digest", one.digest) if one.fault and has_key else []
        free = [it for it in of_row + earlier + alike if self._is_free(it)]
        free = [it for it in free if not self._other_input(it, one)]
        is_mended = any(it.path for it in free)  # and not only the row that a doubt has left
        doubt = (
            "" if self._as_new else self._doubt(one, twins, [] if is_mended else earlier + of_row)
        )
        if doubt:
            is_copy = any(
                not self._other_input(it, one) if has_key else self._rows_are_keys and it in of_row
                for it, _ in twins
            )
            if self._weights and one.row is not None and not (free or is_copy):
                self._add(one).values = one.contents.values * has_key  # it may yet be renamed
            return doubt
        self._take(free[0] if free else self._add(one), one)
        return ""

    def _is_free(self, entry: Entry) -> bool:
        return entry.run not in self._counted and entry.run not in self.runs

    def _place_row(self, one: Finished) -> str:
        """One that has no file here. It may have had one in an earlier import."""
        namesakes = [it for it in self._with("digest", one.digest) if it.name == one.name]
        entries = self._of_row(one) or [it for it in namesakes if not self._other_input(it, one)]
        if not self._rows_are_keys:
            entries = [it for it in entries if it.run not in self._counted]
        if not entries:
            self._add(one).origin = one.origin
        elif len(entries) == 1:
            self._reweight(entries[0], one.inputs or {})
        return ""

    def _place_numbered(self, one: Finished, run: int) -> str:
        """The study has runs of its own, so the file can be no other."""
        entry = next(iter(self._by["run", run]), None) or self._add(one)
        is_other = entry.digest not in ("", one.digest)
        if run in self._counted and is_other:
            return f"run {run} has counted, from a file with other contents."
        self._take(entry, one)
        return ""

    def _twins(self, one: Finished) -> Iterator[tuple[Entry, str]]:
        """Each with what it shares. Two files that cannot be read are no twins."""
        for entry in self._with("values", one.contents.values):
            yield entry, "bytes" if entry.digest == one.digest else "values"
        for entry in self._with("digest", one.digest):  # another --field may have read its values
            if (
                entry.values != one.contents.values
                or entry.run in self._counted
                and not entry.values
            ):
                yield entry, "bytes"
        for rounding, mean, *_ in one.contents.sketches[:1]:
            finest, coarsest = (f(self._roundings | {rounding}) for f in (min, max))
            reach = 2 * coarsest + 2e-7 * abs(mean)
            first, end = (bisect.bisect(self._by_mean, (mean + it,)) for it in (-reach, reach))
            for _, _, entry in self._by_mean[first:end] if coarsest > 2 * finest else ():
                if are_rounded_alike(entry.contents(), one.contents):
                    yield entry, "rounded values"

    def _doubt(self, one: Finished, twins: list[tuple[Entry, str]], earlier: list[Entry]) -> str:
        for twin, what in twins:
            is_here = twin.run in self.runs
            has_own_row = one.inputs is not None and (is_here or self._other_input(twin, one))
            is_namesake = twin.name == one.name and what == "bytes" and not is_here
            if (is_here or twin.run in self._counted) and (is_namesake or not has_own_row):
                return (
                    f"it has the same {what} as {twin.name}, which is run {twin.run}, and may be "
                    f"that run saved again. {_AS_NEW}"
                )
        for entry in (it for it in earlier if it.run in self._counted):
            return f"it has changed since it became run {entry.run}, which stays. {_AS_NEW}"
        return ""
