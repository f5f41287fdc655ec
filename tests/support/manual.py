"""The code blocks of the README and of the manual's pages for users."""

import doctest
import re
import textwrap
from typing import NamedTuple

from support.cluster import ROOT

FOLDERS = "start", "guide", "operating", "reference"
PAGES = ["README.md"] + sorted(
    str(page.relative_to(ROOT)) for name in FOLDERS for page in (ROOT / "docs" / name).glob("*.md")
)

_FENCED = re.compile(r"^ *```(.*)\n((?s:.*?))^ *```$", re.MULTILINE)
_PROMPTED = re.compile(r"^\w*\$ ((?:.*\\\n)*.*\n)", re.MULTILINE)


class Block(NamedTuple):
    page: str
    language: str
    text: str

    @property
    def code(self) -> str:
        """What the reader types: the text without its prompts, and without the output shown."""
        if self.language == "console":
            return "".join(_PROMPTED.findall(self.text))
        if self.text.startswith(">>> "):
            return "".join(one.source for one in doctest.DocTestParser().get_examples(self.text))
        return self.text


def blocks_of(page: str) -> list[Block]:
    found = _FENCED.findall((ROOT / page).read_text())
    return [Block(page, language, textwrap.dedent(text)) for language, text in found]
