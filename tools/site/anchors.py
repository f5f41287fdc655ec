"""MkDocs checks that a link's page exists. This checks the part after the #."""

import difflib
import html
import posixpath
import re
from typing import Iterator
from urllib.parse import unquote, urlsplit


class Anchors:
    def __init__(self) -> None:
        self._ids: dict[str, list[str]] = {}
        self._links: dict[str, list[str]] = {}
        self._documents: dict[str, str] = {}

    def add(self, document: str, page: str, content: str) -> None:
        """`content` is the HTML of `document`, which the site has at the path `page`."""
        self._documents[page] = document
        self._ids[page] = re.findall(r'<\w[^>]* (?:id|name)="([^"]+)"', content)
        self._links[page] = re.findall(r'<a [^>]*href="([^"]*#[^"]+)"', content)

    def missing(self) -> Iterator[str]:
        for page, links in self._links.items():
            for url in (urlsplit(html.unescape(link)) for link in links):
                beside = posixpath.join(posixpath.dirname(page), unquote(url.path))
                target = posixpath.normpath(beside) if url.path else page
                anchor = unquote(url.fragment)
                if url.scheme or target not in self._ids or anchor in self._ids[target]:
                    continue
                nearest = difflib.get_close_matches(anchor, self._ids[target], n=1)
                yield (
                    f"{self._documents[page]} links to #{anchor}, "
                    f"which {self._documents[target]} does not have."
                    + (f" The nearest is #{nearest[0]}." if nearest else "")
                )
