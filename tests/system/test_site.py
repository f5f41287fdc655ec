"""The documentation site, built from a copy of the tree that has one more page."""

import shutil
import subprocess
from pathlib import Path

from support.browser import Browser
from support.cluster import ROOT, wait_until


def build_site(tree: Path, pages: dict[str, str]) -> "subprocess.CompletedProcess[str]":
    """Adds each text to the end of its page, which need not exist."""

    def left_out(folder: str, names: list[str]) -> list[str]:
        at_top = [name for name in names if name.startswith(("build", "node_modules"))]
        return [*at_top, ".git", ".mypy_cache"] if folder == str(ROOT) else ["__pycache__"]

    shutil.copytree(ROOT, tree, ignore=left_out, symlinks=True)
    (tree / "node_modules").symlink_to(ROOT / "node_modules")
    for page, text in pages.items():
        with (tree / page).open("a") as file:
            file.write(f"\n{text}\n")
    return subprocess.run([tree / "scripts" / "docs"], capture_output=True, text=True)


def test_every_kind_of_broken_link_is_reported_and_fails_the_build(tmp_path: Path):
    broken = {
        "README.md": "docs/guide/no-such-page.md",
        "CHANGELOG.md": "docs/start/tutorial.md#no-such-heading",
        "CONTRIBUTING.md": "#no-heading-on-this-page",
        "journal/README.md": "../src/rank/no_such_file.cpp",
        "src/rank/README.md": "rank.cpp#L99999",
        "src/api/README.md": "no_such_folder",
        "docs/start/tutorial.md": "../reference/calls/c.md",  # only the site has it
    }
    pages = {page: f"[x]({link})" for page, link in broken.items()}
    built = build_site(tmp_path / "tree", pages)
    assert built.returncode != 0
    for page, link in broken.items():
        assert f"{page} links to {link[max(0, link.find('#')):]}," in built.stderr


def test_a_new_page_is_listed_and_every_figure_is_drawn_with_no_network(tmp_path: Path):
    page = "# A new page\n\n[x](../../src/rank/rank.cpp#L3)\n\n```mermaid\ngraph LR\n  a --> b\n```"
    built = build_site(tmp_path / "tree", {"docs/guide/new.md": page})
    assert built.returncode == 0, built.stderr
    site = tmp_path / "tree" / "build" / "site"
    assert "A new page" in (site / "docs" / "start" / "tutorial.html").read_text()

    with_figures = [page for page in site.rglob("*.html") if 'class="figure"' in page.read_text()]
    assert site / "docs" / "guide" / "new.html" in with_figures
    with Browser(tmp_path) as browser:
        for path in with_figures:
            browser.driver.get(path.as_uri())
            wait_until(lambda: browser.script("return document.body.dataset.figures"), "figures")
            assert browser.script("return document.body.dataset.figures") == "drawn", path
            assert browser.script("return document.querySelectorAll('div.figure svg g').length")
            fetched = browser.script("return performance.getEntries().map((each) => each.name)")
            assert not [name for name in fetched if name.startswith("http")], path
