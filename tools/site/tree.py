"""The tree's documents, and pages for the source files and folders that they link to."""

import os
import posixpath
import re
from pathlib import Path
from typing import Callable
from urllib.parse import unquote

from pygments import highlight
from pygments.formatters import HtmlFormatter
from pygments.lexers import TextLexer, get_lexer_for_filename
from pygments.util import ClassNotFound

ROOT = Path(__file__).resolve().parents[2]
IMAGES = ".png", ".svg", ".jpg", ".gif"
NOT_SOURCE = re.compile(r"^(\.\.|build[^/]*|stage)(/|$)|(^|/)(node_modules|__pycache__)(/|$)")
# Matches code too, so that what looks like a link inside it is passed over.
CODE_OR_LINK = re.compile(
    r"^ *(?P<fence>`{3,}).*?^ *(?P=fence)|`[^`]+`|<pre>.*?</pre>"
    r"|(?P<before>\]\()(?!\w+:)(?P<path>[^)#\s]+)"
    r"|(?P<index>\]\[)",  # as in values[step][cell], which mkdocstrings would take for a link
    re.MULTILINE | re.DOTALL,
)


def names_in(folder: str) -> list[str]:
    names = (name for name in os.listdir(ROOT / folder) if not name.startswith("."))
    return sorted(name for name in names if not NOT_SOURCE.search(posixpath.join(folder, name)))


def documents(folder: str = "") -> list[str]:
    found = []
    for path in (posixpath.join(folder, name) for name in names_in(folder)):
        if (ROOT / path).is_dir():
            found += documents(path)
        elif path.endswith(".md"):
            found.append(path)
    return found


def _target(document: str, link: str) -> str:
    return posixpath.normpath(posixpath.join(posixpath.dirname(document), unquote(link)))


def _exists(path: str) -> bool:
    return not path.startswith("/") and not NOT_SOURCE.search(path) and (ROOT / path).exists()


def _page_of(path: str) -> str:
    if (ROOT / path).is_dir():
        return posixpath.normpath(f"{path}/README.md")
    return path if path.endswith((".md", *IMAGES)) else f"{path}.md"


def with_links_to_pages(markdown: str, document: str) -> str:
    def replace(match: re.Match) -> str:
        if match["index"]:
            return "]\\["
        if not match["path"] or not _exists(target := _target(document, match["path"])):
            return match[0]
        return match["before"] + posixpath.relpath(_page_of(target), Path(document).parent)

    return CODE_OR_LINK.sub(replace, markdown)


def linked_from(
    documents: list[str], warn: Callable[[str], None]
) -> tuple[dict[str, str], list[str]]:
    """The pages for the sources that these documents link to, by path, and their images."""
    pages, images = {}, set()
    for document in documents:
        for match in CODE_OR_LINK.finditer((ROOT / document).read_text()):
            if not match["path"]:
                continue
            target = _target(document, match["path"])
            if not _exists(target):
                warn(f"{document} links to {match['path']}, which is not in the source tree.")
            elif target.endswith(IMAGES):
                images.add(target)
            elif (page := _page_of(target)) not in documents and page not in pages:
                body = _listing(target) if (ROOT / target).is_dir() else _highlighted(target)
                pages[page] = f"---\nsearch: {{exclude: true}}\n---\n# `{target}`\n\n{body}\n"
    return pages, sorted(images)


def _listing(folder: str) -> str:
    return "\n".join(f"- `{name}`" for name in names_in(folder))


def _highlighted(path: str) -> str:
    """Lines have the anchors that a Git forge gives them, such as #L12."""
    try:
        text = (ROOT / path).read_text()
    except UnicodeDecodeError:
        return "This file is not text. Find it in the source tree."
    try:
        lexer = get_lexer_for_filename(path, stripnl=False)
    except ClassNotFound:
        lexer = TextLexer(stripnl=False)
    lines = highlight(text, lexer, HtmlFormatter(nowrap=True)).splitlines()
    code = "\n".join(f'<a id="L{number}"></a>{line}' for number, line in enumerate(lines, 1))
    return f'<div class="highlight"><pre><code>{code}</code></pre></div>'
