"""Makes an MkDocs site of the whole tree.

The documents are written for a Git forge, so they link to each other and to source files by their
paths in the tree. The site therefore has the tree's layout. It holds every Markdown file, a page
for each source file or folder that one links to, and a generated reference for the calls.
"""

import fnmatch
import logging
import sys
import tempfile
from pathlib import Path
from typing import Any

from mkdocs.structure.files import File, Files
from mkdocs.structure.pages import Page

sys.path.insert(0, str(Path(__file__).parent))

import calls  # noqa: E402
import lists  # noqa: E402
import tree  # noqa: E402
from anchors import Anchors  # noqa: E402

ASSETS = {
    "assets/figures.js": "tools/site/figures.js",
    "assets/mermaid.js": "node_modules/@mermaid-js/tiny/dist/mermaid.tiny.js",
}

# The build is strict, so any warning fails it.
log = logging.getLogger("mkdocs.quorra")
logging.getLogger("mkdocs.structure.nav").setLevel(logging.WARNING)  # or it lists each source page
generated = tempfile.TemporaryDirectory()
anchors = Anchors()


def on_files(files: Files, config: Any) -> Files:
    def site_file(path: str, source: Path) -> File:
        file = File(path, "", config.site_dir, config.use_directory_urls)
        file.abs_src_path = str(source)
        return file

    def generated_page(path: str, text: str) -> File:
        source = Path(generated.name, path)
        source.parent.mkdir(parents=True, exist_ok=True)
        source.write_text(text)
        return site_file(path, source)

    documents = tree.documents()
    references = calls.pages(log.warning)
    config.nav = expand(config.nav, sorted([*documents, *references]))
    sources, images = tree.linked_from(documents, log.warning)
    return Files(
        [file for file in files if not file.abs_src_path.startswith(config.docs_dir)]  # the theme
        + [site_file(path, tree.ROOT / path) for path in documents + images]
        + [site_file(path, tree.ROOT / source) for path, source in ASSETS.items()]
        + [generated_page(path, text) for path, text in (references | sources).items()]
    )


def expand(entries: list, unlisted: list[str]) -> list:
    """Replaces the patterns in the navigation, and takes the pages it lists from `unlisted`."""
    expanded: list = []
    for entry in entries:
        if isinstance(entry, dict):
            [(title, inner)] = entry.items()
            expanded.append({title: expand(inner, unlisted) if isinstance(inner, list) else inner})
            continue
        pages = [entry]
        if "*" in entry:
            same_depth = [page for page in unlisted if page.count("/") == entry.count("/")]
            pages = fnmatch.filter(same_depth, entry)
        expanded += pages
        unlisted[:] = [page for page in unlisted if page not in pages]
    return expanded


def on_page_markdown(markdown: str, page: Page, **_: Any) -> str:
    return tree.with_links_to_pages(lists.for_mkdocs(markdown), page.file.src_uri)


def on_page_content(html: str, page: Page, **_: Any) -> None:
    anchors.add(page.file.src_uri, page.file.dest_uri, html)


def on_post_build(**_: Any) -> None:
    for problem in anchors.missing():
        log.warning(problem)
