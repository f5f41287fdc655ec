"""Each message that docs/operating/troubleshooting.md quotes is one that Quorra can print."""

import ast
import functools
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
PAGE = ROOT / "docs/operating/troubleshooting.md"
GAP = "…"  # stands for a name or a number, on the page and in the messages

CPP_STRING = r'"(?:[^"\\\n]|\\.)*"'
CPP_TOKEN = re.compile(rf"//.*|'(?:[^'\\\n]|\\.)'|(?P<strings>(?:{CPP_STRING}\s*)+)")


def cpp_messages(source: str) -> list[str]:
    """Neighbouring literals are joined, as the compiler joins them, and comments are left out."""
    groups = (token["strings"] for token in CPP_TOKEN.finditer(source) if token["strings"])
    joined = ("".join(one[1:-1] for one in re.findall(CPP_STRING, group)) for group in groups)
    return [re.sub(r"\{[^{}]*\}", GAP, text.replace("\\n", " ")) for text in joined]


def python_messages(source: str) -> list[str]:
    def text(part: ast.AST) -> str:
        return str(part.value) if isinstance(part, ast.Constant) else GAP

    nodes = ast.walk(ast.parse(source))
    return ["".join(map(text, node.values)) for node in nodes if isinstance(node, ast.JoinedStr)]


@functools.cache
def messages() -> list[str]:
    found = [one for file in ROOT.glob("src/**/*.cpp") for one in cpp_messages(file.read_text())]
    for file in ROOT.glob("bindings/python/quorra/**/*.py"):
        found += python_messages(file.read_text())
    return [" ".join(message.split()) for message in found]


def is_printed(quote: str) -> bool:
    """All the quote's words must be in one message, in the same order."""
    pattern = re.compile(".*".join(re.escape(piece.strip()) for piece in quote.split(GAP) if piece))
    return any(pattern.search(message) for message in messages())


def test_every_quoted_message_is_in_the_source() -> None:
    quotes = re.findall(r"^> (.+)$", PAGE.read_text(), re.MULTILINE)
    assert quotes
    assert [quote for quote in quotes if not is_printed(quote)] == []


@pytest.mark.parametrize(
    "quote",
    [
        "… holds another study than before.",
        "Nothing was changed. … holds a different study.",
        "cell … is missing: no rank claims it. … holds a different study.",
    ],
)
def test_a_reworded_message_is_noticed(quote: str) -> None:
    assert not is_printed(quote)
