"""Only the very file of a run is that run for certain, and --as-new lifts every other doubt."""

import json
import os
import shutil
from pathlib import Path
from typing import Any, Callable

import pytest

from quorra.feed.import_files import Contents, Finished, Row
from quorra.feed.import_matching import Matching
from quorra.feed.import_record import Entry, Record
from system.test_import import in_a_folder  # noqa: F401


def write(name: str, text: str) -> None:
    """Its first letter is its values. It is a second later than any other file."""
    newest = max((it.stat().st_mtime for it in Path().rglob("*")), default=0)
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text(text)
    os.utime(name, (newest + 1,) * 2)


def look(name: str, inputs: Row | None = None) -> Finished:
    text = Path(name).read_text()
    one = Finished(name, name, Path(name).name, {}, inputs, "", text, Contents(text[:1]))
    one.examine([Path(name)])
    return one


def outcomes(entries: list[Entry], found: list[Finished], as_new: bool = False) -> list[Any]:
    """Each one's run, or why it is left out. Of the entries, run 1 alone has not counted."""
    counted = {entry.run for entry in entries} - {1}
    matching = Matching(entries, counted, lambda _: len(entries), as_new)
    matching.match(found)
    by_path: dict[str, Any] = {one.path: run for run, one in matching.runs.items()}
    by_path |= {one.path: why for one, why in matching.doubts}
    return [by_path[one.path] for one in found]


@pytest.fixture
def entries() -> list[Entry]:
    write("r/a", "A")
    write("r/b", "B")
    entries: list[Entry] = []
    assert outcomes(entries, [look(name, {"q": "1"}) for name in ("r/a", "r/b")]) == [0, 1]
    return entries


def swap() -> None:
    os.rename("r/a", "r/c")
    os.rename("r/b", "r/a")
    os.rename("r/c", "r/b")


def move_and_change() -> None:
    os.rename("r", "new")
    write("new/a", "C")


@pytest.mark.parametrize(
    "change, now, plainly, as_new",
    [
        (lambda: write("r/c", "C"), "r/b r/c r/a", [1, 2, 0], [1, 2, 0]),
        (swap, "r/a r/b", [1, 0], [1, 0]),
        (lambda: os.chmod("r/a", 0o400), "r/a", [0], [0]),
        (lambda: os.renames("r/a", "new/z"), "new/z", [0], [0]),
        (move_and_change, "new/a", ["has changed"], [2]),
        (lambda: write("r/a", "C"), "r/a", ["has changed"], [2]),
        (lambda: write("r/a", "A"), "r/a", ["same bytes"], [2]),  # as dry as the last batch's
        (lambda: write("r/b", "C"), "r/b", [1], [1]),  # which had not counted
        (lambda: write("r/z", "A, compressed"), "r/z", ["same values"], [2]),
        (lambda: write("r/z", "B, compressed"), "r/z", [1], [2]),
        (lambda: shutil.copytree("r", "copy"), "copy/a", ["same bytes"], [2]),
        (lambda: os.link("r/a", "r/z"), "r/z", ["same bytes"], [2]),
        (lambda: shutil.copy("r/b", "r/d"), "r/b r/d", [1, "same bytes"], [1, 2]),
    ],
)
@pytest.mark.parametrize("asks", [True, False])
def test_a_file_is_known_again(
    entries: list[Entry], change: Callable[[], Any], now: str, plainly: Any, as_new: Any, asks: bool
) -> None:
    change()
    for is_new, expected in [(False, plainly)] * 2 if asks else [(True, as_new)] * 2:
        found = outcomes(entries, [*map(look, now.split())], is_new)
        for one, right in zip(found, expected):
            assert right in one if isinstance(right, str) else one == right


def test_a_doubt_leaves_no_trace_that_would_keep_it_from_being_lifted(entries: list[Entry]) -> None:
    write("r/a", "A")
    assert "--as-new" in outcomes(entries, [look("r/a")])[0]
    assert [outcomes(entries, [look("r/a")], as_new) for as_new in (True, True, False)] == [[2]] * 3


@pytest.mark.parametrize("as_new", [False, True])
def test_a_counted_file_keeps_its_inputs(entries: list[Entry], as_new: bool) -> None:
    assert "whose q was 1" in outcomes(entries, [look("r/a", {"q": "2"})], as_new)[0]
    write("r/c", "A")  # as dry, with its own row
    found = [look("r/a", {"q": "1.0"}), look("r/c", {"q": "2"})]
    assert outcomes(entries, found, as_new) == [0, 2]


def test_the_run_that_holds_a_doubtful_files_rate_does_not_lift_the_doubt() -> None:
    entries: list[Entry] = []
    for text, as_new, runs in (
        ("A", False, [0]),
        ("B", False, []),
        ("B", False, []),
        ("B", True, [1]),
    ):
        write("r/a", text)
        (one := look("r/a", {"rate": "0.1"})).row = 0
        matching = Matching(entries, [0] * bool(entries), lambda _: len(entries), as_new, ["rate"])
        matching.match([one], {0: [*entries]})
        assert [*matching.runs] == runs and len(entries) == 1 + (text == "B")


def test_a_doubtful_file_that_is_renamed_takes_the_run_that_held_its_rate() -> None:
    entries: list[Entry] = []
    for name, inflow, runs in ("r/a", "1", [0]), ("second/a", "2", []), ("second/z", "2", [1]):
        write(name, "dry")
        (one := look(name, {"q": inflow, "rate": "0.1"})).row = 0
        matching = Matching(entries, [0] * bool(entries), lambda _: len(entries), False, ["rate"])
        matching.match([one])
        assert [*matching.runs] == runs


def test_an_empty_file_with_its_own_inputs_is_a_failed_run(entries: list[Entry]) -> None:
    write("r/a", "")
    (one := look("r/a", {"q": "2"})).fault = "it is empty."
    assert outcomes(entries, [one]) == [2]


def test_a_record_of_release_0_6_knows_its_files() -> None:
    write("r/a", "A")
    entry = {"run": 0, "first_name": "a", "inputs": {}, "path": "r/a", "name": "a"}
    write("runs.json", json.dumps({"entries": [entry | {"stamp": "0" * 16, "digest": "A"}]}))
    assert outcomes(Record.read(Path("runs.json")).entries, [look("r/a")], as_new=True) == [0]
    write("r/a", "A")
    assert "same bytes" in outcomes(Record.read(Path("runs.json")).entries, [look("r/a")])[0]
